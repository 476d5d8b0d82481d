"""An exchange that claims another's id must not learn the key under which a trader is known there."""

import wire
from lib import *

CONTROL = sys.argv[1:] == ["control"]


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1, "--exchanges", 2) as c:
        alice, exchanges = c.wallet("alice"), c.nodes("exchange")

        def greeting_of(node):
            call = wire.channel(c, node).stream_stream("/veil.v1.exchange.Exchange/Trade")
            return until(
                lambda: (it := next(call(iter(())))) and 1 in dict(wire.decode(it)) and it, "leader"
            )

        def key_shown(node, greeting):
            """To a stand-in that has the certificate of `node`."""
            keys = []

            def greet(method, requests, context):
                yield greeting
                for message in requests:
                    keys.append(dict(wire.decode(dict(wire.decode(message))[1]))[1])
                    context.abort(wire.grpc.StatusCode.PERMISSION_DENIED, "closed")

            server, url = wire.serve(c, node, greet)
            alice.attempt("book", "ETH/USDC", "--exchange", url)
            server.stop(0)
            return keys[:1]

        own = key_shown(exchanges[0], greeting_of(exchanges[0]))
        if not own:
            raise Broken("the wallet did not sign in")
        shown = key_shown(exchanges[1], greeting_of(exchanges[1 if CONTROL else 0]))
        check(shown != own, "the second exchange learned the trader's key at the first")
        return "each exchange sees a key of its own"


main(scenario)
