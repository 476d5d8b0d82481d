"""A slow disk never delays a cancel, and each change in a call stands alone. The daemon's disk has hung for 12 s, and a bot cancels its ask in the call that moves its bid. The ask must leave the book. In the control the call has only the cancel."""

from clients_common import *
from faulty import Disk, private_mounts


def scenario():
    with cluster("1s", *SMALL) as c:
        owner, taker = c.funded(maker="10 ETH 9000 USDC 5 FEE", taker="90000 USDC 5 FEE")
        with Disk(owner.dir, 64, ext4=True) as disk:
            maker, taker = Daemon(owner), Daemon(taker)
            bid = lambda price: ask(price, name="bid", side="buy")
            maker.quote(ask(2000), bid(1900))
            disk.freeze()
            first = maker.send("POST", "/quotes", {"request_id": "first", "set": [bid(1899)]})
            time.sleep(12)
            call = maker.quote(*[] if CONTROL else [bid(1898)], cancel=["ask"], must=False)
            time.sleep(2)
            filled = take(taker, "buy", 1, 2000)["filled"]
            check(
                filled == "0",
                f"the call got {call.code} ({call.message}), and the ask then sold {filled} ETH",
            )
            disk.thaw()
            first.close()
            maker.kill()
        return "the cancel did not wait for the disk"


private_mounts()
main(scenario)
