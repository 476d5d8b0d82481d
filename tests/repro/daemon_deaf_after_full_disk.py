"""A served wallet whose disk was full for a few seconds, with its log on that disk, never records another order's fill."""

from faulty import *


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        maker, taker = c.funded(maker="50 ETH 5 FEE", taker="100000 USDC 5 FEE")
        (c.scratch / "home").mkdir()
        with Disk(c.scratch / "home", 16) as disk:
            maker.dir = Path(shutil.move(maker.dir, disk.path))
            daemon = Daemon(maker)  # Its standard error goes to a file beside the wallet's folder.
            feed = Feed(daemon)
            daemon.post("/orders", market="ETH/USDC", side="sell", amount="2", price="2000")
            if not CONTROL:
                disk.fill()
                time.sleep(4)
                disk.free()
            time.sleep(3)
            since = len(feed.heard)
            taker("buy", 1, "ETH/USDC", "--price", 2000, "--ioc")
            within(
                30,
                lambda: (
                    daemon.child.poll() is not None
                    or feed.of("fill", since)
                    and feed.of("final", since)
                ),
            )
            if daemon.child.poll() is not None:
                return "the daemon stopped, so that its service manager can start it again"
            fills, heard = (
                daemon.get("/fills"),
                sorted({message["type"] for message in feed.heard[since:]}),
            )
            print(
                "held:",
                show(amounts(daemon.get("/balance")["balances"])),
                "| /fills:",
                fills.out[:200],
                "| feed:",
                heard,
            )
            check(
                fills["fills"] and feed.of("fill", since) and feed.of("final", since),
                f"30 s after a fill, and with room on the disk, the daemon runs with {len(fills['fills'])} fills and its open feed has sent {heard or 'nothing'}",
            )
            daemon.kill()
        return "the fill was recorded and announced"


private_mounts()
main(scenario)
