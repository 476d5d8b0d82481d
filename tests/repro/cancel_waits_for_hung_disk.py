"""While a served wallet's disk hangs, one call to /quotes blocks every cancel, and the stale quote fills."""

from concurrent.futures import ThreadPoolExecutor

from faulty import *


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        maker, taker = c.funded(maker="50 ETH 5 FEE", taker="10000 USDC 1 FEE")
        with ThreadPoolExecutor(2) as calls, Disk(maker.dir, 64, ext4=True) as disk:
            daemon = Daemon(maker)
            daemon.quote(ask(2000))
            disk.freeze()
            if not CONTROL:  # In the control the disk hangs too, but no other call is under way.
                calls.submit(daemon.quote, ask(2100, name="other"), must=False)
            time.sleep(0.5)
            cancel = calls.submit(daemon.call, "DELETE", "/quotes", must=False)
            time.sleep(15)
            taker.attempt("buy", 1, "ETH/USDC", "--price", 2000, "--ioc")
            print(
                "the cancel has answered:", cancel.done(), "| the taker holds:", show(taker.held())
            )
            check(
                "ETH" not in taker.held(),
                "15 s after DELETE /quotes, which had not answered, the quote was still on the book and filled",
            )
            disk.thaw()
            cancel.result()
            daemon.kill()
        return "the cancel waited for no other call"


private_mounts()
main(scenario)
