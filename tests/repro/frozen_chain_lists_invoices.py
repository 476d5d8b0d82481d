"""After a freeze no invoice can be paid and no offer taken, so `balance` must list neither. An exit still takes all."""

from fleet import *


def scenario():
    with fleet("--exit-delay", 40, block_time="500ms", sequencer=1) as c:
        (shop,) = c.funded(shop="5 ETH 1 FEE")
        shop("invoice", 25, "USDC", "--expires", "1h", "--out", c.scratch / "bill")
        shop("offer", "--give", 1, "ETH", "--get", 30, "USDC", "--out", c.scratch / "offer")
        listed = lambda: [len(shop("balance")[it]) for it in ("invoices", "offers", "in_offers")]
        c.quiet(shop)
        if not all(listed()):
            raise Broken("they were not open before the freeze")
        c.kill("prover-0")
        carol = c.wallet("carol")
        carol("faucet", 1, "ETH")
        carol("deposit", 1, "ETH")
        until(lambda: c.ledger("status")["frozen"], "freeze", 200, 1)
        c.blocks(6)
        check(not any(listed()), "an invoice or offer is open after a freeze")
        shop("exit", "--wait")
        check(shop.held("ledger_balances").get("ETH") == 5, "the exit left funds behind")
        return "nothing was open, and the exit took all"


main(scenario)
