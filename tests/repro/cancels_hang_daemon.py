"""A cancel waits for no other call, also while the wallet's disk hangs and earlier cancels wait for it. In the control there are no earlier ones."""

from faulty import *

THREADS = min(63, len(os.sched_getaffinity(0)))


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        maker, taker = c.funded(maker="100 ETH 5 FEE", taker="50000 USDC 5 FEE")
        with Disk(maker.dir, 64, ext4=True) as disk:
            bot = Daemon(maker)
            asks = [*(ask(2100 + n, name=f"far {n}") for n in range(THREADS)), ask(2000)]
            far = until(lambda: not (it := bot.quote(*asks, must=False)).refusals and it, "quotes")
            disk.freeze()
            calls = []
            for it in [] if CONTROL else far["results"][:THREADS]:
                calls.append(
                    bot.send("POST", "/cancel", {"request_id": it["name"], "id": it["id"]})
                )
                time.sleep(0.2)
            calls.append(bot.send("DELETE", "/quotes"))
            end = time.monotonic() + 20
            while (stands := taker("book", "ETH/USDC")["ask"]) and time.monotonic() < end:
                time.sleep(0.5)
            disk.thaw()
            bot.kill()
            check(not stands, "20 s after DELETE /quotes was sent, the quote stands")
        return "the quote was gone"


private_mounts()
main(scenario)
