"""A gateway hides what another device did with a recent deposit. `revoke --all` must not say `done` while that device's offer can be taken."""

import grpc

from books import *
from wire import channel, decode, encode, serve

CONTROL = sys.argv[1:] == ["control"]  # The relay passes everything on.


def scenario():
    with cluster("3s", "--sequencers", 1, "--exchanges", 0) as c:
        laptop, taker = c.funded(laptop="1000 USDC 1 FEE", taker="5 ETH 1 FEE")
        # All this happens before the batch that takes the deposit in is final, which takes up to 16 blocks.
        phone, file = laptop.restored("phone"), c.scratch / "offer.json"
        laptop("offer", "--give", 500, "USDC", "--get", 1, "ETH", "--out", file)
        (gateway,) = c.nodes("gateway")
        upstream = channel(c, gateway)

        def relay(method, requests, context):
            context.send_initial_metadata(())
            if not CONTROL and method.endswith(("/Lookup", "/AreLive")):
                asked = decode(next(requests))
                yield encode([(1, b"" if method.endswith("/Lookup") else 0) for _ in asked])
                return
            try:
                yield from upstream.stream_stream(method)(requests)
            except grpc.RpcError as error:
                context.abort(error.code(), error.details())

        server, url = serve(c, gateway, relay)
        revoked = bare(
            phone, "revoke", "--all", must=False, ledger=c.nodes("ledger"), gateway=[{"url": url}]
        )
        server.stop(0)
        print(
            "revoke:",
            revoked.code,
            len(revoked.json.get("moves", [])),
            "moves",
            revoked.json.get("warnings"),
            revoked.message,
        )
        c.accepting()
        taken = taker.attempt("accept", file)
        if revoked.code == 0:
            check(
                taken.kind == "failed" and "or revoked" in taken.message,
                f"`revoke --all` was done, and `accept` then gave {taken.code}: {taken.message}",
            )
        else:
            check(
                not CONTROL
                and revoked.kind == "failed"
                and "the sequencers did not sign" in revoked.message,
                f"`revoke --all` gave {revoked.code}: {revoked.message}",
            )
        return "no offer outlived a `revoke --all` that was done"


main(scenario)
