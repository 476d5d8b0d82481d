"""A second folder has seen a withdrawal that a rebuild then gives up. Its repeat of that request id must get
an outcome from the healthy cluster. In the control it has not seen the withdrawal."""

from fleet import *


def scenario():
    with fleet(block_time="2s", sequencer=1) as c:
        (laptop,) = c.funded(laptop="900 USDC 5 FEE")
        phone = laptop.restored("phone")
        c.quiet(laptop)
        request = "withdraw", 7, "USDC", "--request-id", "rent"
        (receipt,) = laptop(*request)["receipts"]
        if not CONTROL:
            phone("balance")
        c.lose_sequencer()
        c.require_broken(receipt)

        is_resolved = lambda: phone.attempt(*request)["outcome"] == "done"
        if not within(30, is_resolved, 2):
            first, again = laptop.attempt(*request), phone.attempt(*request)
            c.trading()
            check(
                again["outcome"] == first["outcome"],
                f"on a healthy cluster the first folder says {first['outcome']}, and the second stays "
                f"{again['outcome']}: {again.message.splitlines()[0]}",
            )
        return "the second folder got an outcome"


main(scenario)
