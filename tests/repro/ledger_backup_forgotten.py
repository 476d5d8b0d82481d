"""The whole ledger goes back to a backup that lacks a final deposit: trades must stay refused, or else settle."""

from fleet import *


def scenario():
    with fleet(ledger=3) as c:
        (alice,) = c.funded(alice="100 USDC 1 FEE")
        c.quiet(alice)
        bob, ledgers = c.wallet("bob"), c.named("ledger")
        for name in ledgers:
            c.back_up(name)
        bob("faucet", 50, "USDC", 1, "FEE")
        bob("deposit", 50, "USDC", 1, "FEE", "--wait")
        if CONTROL:  # The backup then also lacks a batch.
            c.quiet(bob)
        lost_height = c.ledger("status")["height"]
        c.kill(*ledgers)
        for name in ledgers:
            c.restore(name)
        c.start(*ledgers)
        c.ready(*ledgers)

        said = None
        while (status := c.status())["height"] is None or status["height"] < lost_height + 1:
            if said != (said := status["refusing"] or "Taking trades"):
                say(f"block {status['height']}: {said}")
            time.sleep(0.2)
        paid = alice.attempt("withdraw", 10, "USDC")
        say("Alice's withdrawal is", paid["outcome"])
        if paid["outcome"] in ("refused", "failed") or not c.status()["accepting"] and paid.code:
            return "trades stayed refused"
        settled = within(75, lambda: rows(alice)[0][2] in ("final", "late"), 2)
        say(rows(alice), c.status()["refusing"], c.status()["batches"])
        say("cluster rebuild:", c.rebuild().out.strip())
        check(
            settled,
            f"trades were taken on a ledger that had lost a final deposit, and the receipt is still {rows(alice)[0][2]}",
        )
        return "the receipt settled"


main(scenario)
