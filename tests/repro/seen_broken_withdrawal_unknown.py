"""A second folder has seen a withdrawal that a rebuild then gives up. Its repeat of that request id must get
an outcome from the healthy cluster. In the control it has not seen the withdrawal."""

from fleet import *


def rebuild(c):
    c.cut_power("sequencer-0")
    c.wipe("sequencer-0")
    c.start("sequencer-0")
    until(lambda: c.rebuild("--yes").json.get("rebuilt"), "rebuild", 120, 1)
    c.trading()


def require_broken(c, receipt):
    if (status := veil("receipt", "--cluster", c.dir, receipt)["status"]) != "broken":
        raise Broken(f"the receipt is {status}")


def scenario():
    with fleet(block_time="2s", sequencer=1) as c:
        (laptop,) = c.funded(laptop="900 USDC 5 FEE")
        phone = laptop.restored("phone")
        c.quiet(laptop)
        request = "withdraw", 7, "USDC", "--request-id", "rent"
        (receipt,) = laptop(*request)["receipts"]
        if not CONTROL:
            phone("balance")
        rebuild(c)
        require_broken(c, receipt)

        is_resolved = lambda: phone.attempt(*request)["outcome"] in ("done", "refused")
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
