"""A cancel must say no more than it knows: with a fill under way, with the ledger down, and as a rerun that reaches no node."""

from tampering import *

CONTROL = sys.argv[1:] == ["control"]  # No node goes down.


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        maker, taker = c.funded(maker="10 ETH 5 FEE", taker="50000 USDC 5 FEE")
        arrived, released = threading.Event(), threading.Event()

        def submit(requests):
            for request in requests:
                arrived.set()
                released.wait()
                yield gateway.pass_on(request)

        gateway = Gateway(c, submit)
        gateway.serve_exchange()
        sell = lambda: maker("sell", 1, "ETH/USDC", "--price", 2000)["id"]

        order, buying = sell(), taker.spawn("buy", 1, "ETH/USDC", "--price", 2000)
        until(arrived.is_set, "match")
        cancelling = maker.spawn("cancel", order)
        # A cancel waits a second for its report. On a slow machine this case only shows less.
        time.sleep(3)
        released.set()
        cancel, _ = finish(cancelling), finish(buying)
        said = cancel.json.get("error", cancel.json)
        check(said["ended_orders"] == [], f"an order that was filled counts as ended: {said}")

        order = sell()
        taker("buy", "0.5", "ETH/USDC", "--price", 2000)
        CONTROL or c.kill(*c.nodes("ledger"))
        cancel = maker("cancel", order)
        check(
            (cancel["status"], cancel["ended_orders"])
            == ("cancelled" if CONTROL else "unknown", [order]),
            f"with its fill unchecked, the order is {cancel['status']}",
        )
        rerun = maker.attempt("cancel", order)
        check(rerun.code != 1, f"the order is off the book, and the rerun is {rerun.kind}")
        gateway.server.stop(0)
        return "each cancel said what it knew"


main(scenario)
