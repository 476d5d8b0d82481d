"""A named transfer needs two fresh accounts, and its link breaks as it is sent. More is withdrawn, and a standby repeats the id.
It must not name to a replica a fresh account that has never been used (P7)."""

import grpc

from books import *
from wire import channel, serve

CONTROL = sys.argv[1:] == ["control"]  # The link works.


def key_of(address):
    digits = ("qpzry9x8gf2tvdw0s3jn54khce6mua7l".index(it) for it in address[5:-6])
    return int("".join(f"{it:05b}" for it in digits)[:256], 2).to_bytes(32, "big")


def through(c, see):
    """Relays to the ledger's replicas. It drops each request for which `see` is true."""

    def relay_to(upstream):
        def relay(method, requests, context):
            requests = list(requests)
            if any(map(see, requests)):
                context.abort(grpc.StatusCode.UNAVAILABLE, "the link is down")
            try:
                yield from upstream.stream_stream(method)(iter(requests))
            except grpc.RpcError as error:
                context.abort(error.code(), error.details())

        return relay

    served = [serve(c, node, relay_to(channel(c, node))) for node in c.nodes("ledger")]
    c.servers += [server for server, _ in served]
    return [{"url": url} for _, url in served]


def scenario():
    with cluster("500ms", "--exchanges", 0, "--sequencers", 1) as c:
        (laptop,) = c.funded(laptop="1000 USDC 5 ETH 1 FEE")
        supplier, standby = c.wallet("supplier"), laptop.restored("standby")
        unused = [laptop("withdraw", 1, "ETH")["payee"] for _ in range(3)]
        laptop("withdraw", 60, "USDC")
        laptop("withdraw", 60, "USDC", "--wait")
        request = ("transfer", "100", "USDC", "--to", supplier.account, "--request-id", "bill-7")
        if CONTROL:
            laptop(*request)
        else:
            cut = threading.Event()
            nodes = through(c, lambda it: key_of(supplier.account) in it and not cut.set())
            urls = ",".join(node["url"] for node in nodes)
            line = [VEIL, "wallet", *request, "--wallet", laptop.dir, "--ledger", urls]
            c.children.append(child := subprocess.Popen(line, env=ENV, stderr=subprocess.DEVNULL))
            until(cut.is_set, "payment", 20)
            child.kill()
        standby("withdraw", 500, "USDC", "--wait")
        heard = []
        again = bare(standby, *request, must=False, ledger=through(c, heard.append))
        named = [it for it in unused if any(key_of(it) in message for message in heard)]
        check(
            not named,
            f"a repeat of a USDC transfer ({again.json['outcome']}) named {len(named)} of 3 unused ETH accounts to the replicas",
        )
        return f"the repeat was {again.json['outcome']}, and named no unused account"


main(scenario)
