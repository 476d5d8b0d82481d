"""The ledger goes down, and the operator halts a market, which needs only the sequencers. No order may trade once the ledger is back. In the control the ledger goes down just after the halt."""

from fleet import *
from patient import *


def scenario():
    with fleet(sequencer=1, exchange=1) as c:
        alice, bob = c.funded(alice="5 ETH 1 FEE", bob="1000 USDC 1 FEE")
        steadily(alice, "sell", 1, "ETH/USDC", "--price", 200, "--expires", "1h")
        if not CONTROL:
            c.kill("ledger-0")
        halt = c.operator("market", "ETH/USDC", "--halt", must=False)
        if CONTROL:
            c.kill("ledger-0")
        c.start("ledger-0")
        c.trading()
        filled = bob.attempt("buy", 1, "ETH/USDC", "--price", 200, "--ioc").json.get("filled", "0")
        check(not halt.code, f"the halt failed, and {filled} ETH then traded: {halt.message}")
        return "the market was halted"


main(scenario)
