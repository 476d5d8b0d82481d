"""What a wallet has no way to learn or to hide. Each part of the finding is among the README's known issues."""

from datetime import datetime

from books import *
from inflating import inflating


def forgotten_order(c, trader):
    copy = trader.copy("copy")
    sell = ("sell", 1, "ETH/USDC", "--price", 2000, "--ioc", "--request-id", "order-1")
    c.accepting()
    trader(*sell)
    # The second exchange stands for one that has forgotten the order.
    nodes = {"ledger": c.nodes("ledger"), "gateway": c.nodes("gateway")}
    c.accepting()
    again = bare(copy, *sell, exchange=c.nodes("exchange")[1:], **nodes)
    check(again["repeated"], "an order with no fill was placed again")


def taken_offer(c, maker, taker):
    # A try proves nothing if its batch happens to close in the middle.
    for n in range(8):
        c.accepting()
        maker("offer", "--give", 1, "ETH", "--get", 1, "USDC", "--out", c.scratch / f"{n}.json")
        time.sleep(3)
        c.accepting()
        before = time.time()
        taker("accept", c.scratch / f"{n}.json")
        shown = datetime.fromisoformat(maker.history("trade")[-1]["time"]).timestamp()
        if not check(shown > before - 2.5, "a taken offer is dated early"):
            return


def lying_replica(c, saver):
    c.settle(saver)
    (funds,) = (it for it in saver("balance")["balances"] if it["asset"] == "USDC")
    with inflating(c, int(funds["units"])) as (replicas, calls):
        # The others are left out, as one that answered sooner would take the liar's place.
        phone = Wallet(c, "phone")
        shown = amounts(bare(phone, "restore", stdin=saver.phrase, ledger=replicas[:1])["balances"])
        is_true = lambda: amounts(bare(phone, "balance", ledger=replicas)["balances"]) != shown
        check(shown == saver.held() or is_true(), "a replica doubled a deposit")

        asked_before = "GetDealings" in calls
        c.accepting()
        saver("withdraw", 1, "USDC", "--wait")
        c.blocks(1)
        bare(saver, "balance", ledger=replicas[:1])
        check(asked_before == ("GetDealings" in calls), "a new call gives a withdrawal away")


def swap(wallet):
    status = Path(f"/proc/{Daemon(wallet).child.pid}/status").read_text().split()
    check(status[status.index("VmLck:") + 1] != "0", "its memory can be swapped")


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchanges", 2, "--exchange-members", 1) as c:
        maker, taker, saver = c.funded(
            maker="20 ETH 1 FEE", taker="20 USDC 1 FEE", saver="1234.56 USDC 1 FEE"
        )
        forgotten_order(c, maker)
        taken_offer(c, maker, taker)
        lying_replica(c, saver)
        swap(taker)
        return "the wallet knew and hid all that"


main(scenario)
