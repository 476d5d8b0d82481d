"""The gateway that an exchange calls says "refused before" to a match, and passes it on all the same. An order that is `refused` must never trade."""

import queue

import grpc

from lib import *
from wire import channel, decode, encode, serve

CONTROL = sys.argv[1:] == ["control"]  # The gateway refuses as well, and means it.
SUBMIT = "/veil.v1.gateway.Gateway/Submit"
REFUSED_BEFORE = bytes([1, 6])


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        maker, taker = c.funded(maker="10 ETH 5 FEE", taker="50000 USDC 5 FEE")
        (exchange,), (gateway,) = c.nodes("exchange"), c.nodes("gateway")
        upstream, kept = channel(c, gateway), queue.Queue()

        def relay(method, requests, context):
            if method == SUBMIT:
                context.send_initial_metadata(())
                for request in requests:
                    kept.put(request)
                    ids = [dict(decode(action)).get(1, 0) for _, action in decode(request)]
                    yield encode([(1, encode([(1, id), (3, REFUSED_BEFORE)])) for id in ids])
                return
            try:
                yield from upstream.stream_stream(method)(requests)
            except grpc.RpcError as error:
                context.abort(error.code(), error.details())

        server, url = serve(c, gateway, relay)
        config = c.dir / exchange["name"] / "node.toml"
        config.write_text(config.read_text().replace(gateway["url"], url))
        veil("cluster", "restart", "--dir", c.dir, exchange["name"])
        c.accepting()
        maker("sell", 1, "ETH/USDC", "--price", 2000)
        buy = ("buy", 1, "ETH/USDC", "--price", 2000, "--ioc", "--request-id", "hedge")
        first = taker.attempt(*buy)
        print("buy:", first.code, first.kind, first.message)
        if kept.empty():
            raise Broken("the match did not come through the relay")
        if not CONTROL:
            done = threading.Event()

            def once():
                yield kept.get()
                done.wait()

            replies = upstream.stream_stream(SUBMIT)(once())
            next(reply for reply in replies if reply)
            done.set()
        held, again = taker.held(), taker.attempt(*buy)
        server.stop(0)
        print("holds:", show(held), "rerun:", again.code, again.kind)
        check(
            first.code != 1 or "ETH" not in held,
            f"`buy --ioc` was {first.kind}, and its rerun {again.kind}, but the wallet holds {show(held)}",
        )
        return "the refusal was true"


main(scenario)
