"""The wallet's own link to the ledger drops for a while during `exit --wait`. The operator works throughout, so no note may be shown to everyone."""

import grpc

from books import *
from wire import channel, serve

CONTROL = sys.argv[1:] == ["control"]
OUTAGE_S = 25


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        trader, other = c.funded(trader="10 ETH 1000 USDC 5 FEE", other="50000 USDC 5 FEE")
        trader("sell", 1, "ETH/USDC", "--price", 2000)
        other("buy", 0.5, "ETH/USDC", "--price", 2000)
        c.settle(trader)
        c.accepting()
        ledger, is_down = c.leader("ledger"), threading.Event()
        upstream = channel(c, ledger)

        def relay(method, requests, context):
            # The directory would lead the wallet round the relay.
            if is_down.is_set() or "Directory" in method:
                context.abort(grpc.StatusCode.UNAVAILABLE, "no route")
            try:
                yield from upstream.stream_stream(method)(requests)
            except grpc.RpcError as error:
                context.abort(error.code(), error.details())

        server, url = serve(c, ledger, relay)
        child = trader.spawn("exit", "--wait", "--ledger", url)
        while b"a later batch" not in (line := child.stderr.readline()):
            if not line:
                raise Broken(f"exit did not wait for a later batch: {finish(child).out}")
        if not CONTROL:
            is_down.set()
            time.sleep(OUTAGE_S)
            print("the operator is taking trades:", c.status().get("accepting"))
            is_down.clear()
        left = finish(child)
        server.stop(0)
        print(
            left.err,
            {k: left.json.get(k) for k in ("outcome", "withdrawn", "demanded", "warnings")},
        )
        check(
            left.code == 0 and left["finished"], f"the exit gave {left.code}: {left.message[-200:]}"
        )
        shown = amounts(left.json.get("demanded", []))
        check(
            not shown,
            f"the exit showed notes of {show(shown)} to everyone, though the operator worked",
        )
        return "no note was shown"


main(scenario)
