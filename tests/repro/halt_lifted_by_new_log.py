"""A market is halted and has a lot. An added exchange, one on a new machine, and sequencers that have lost power must keep both."""

from fleet import *
from patient import *


def scenario():
    with fleet(exchange=1, sequencer=1) as c:
        (alice,) = c.funded(alice="5 ETH 1 FEE")
        c.operator("market", "ETH/USDC", "--halt", "--lot", "0.5")

        def sale(amount, name):
            c.ready(name)
            c.trading()
            line = ("sell", amount, "ETH/USDC", "--price", 200, "--exchange", name)
            is_verdict = lambda result: result.code != 3 and not is_put_off(result)
            return until(
                lambda: is_verdict(result := alice.attempt(*line)) and result, "verdict", 120, 1
            )

        def holds(name, after):
            told = sale(1, name)
            check(
                told.code and "halt" in told.message,
                f"{after}, an order in a halted market gave {told.code}: {told.message}",
            )

        (added,) = c.add(exchange=1)
        holds(added, "at an added exchange")
        c.kill("exchange-0")
        shutil.rmtree(c.home("exchange-0"))
        c.deploy("exchange-0")
        holds("exchange-0", "on a new machine")
        c.cut_power(*c.running)
        c.start(*c.running)
        holds("exchange-0", "after a power cut")

        c.operator("market", "ETH/USDC", "--resume")
        c.cut_power(*c.running)
        c.start(*c.running)
        for name in "exchange-0", added:
            check(not sale("0.5", name).code, f"a power cut brought the halt back at {name}")
            check(sale("0.7", name).code, f"{name} has lost the lot")
        return "the rules outlived each fault"


main(scenario)
