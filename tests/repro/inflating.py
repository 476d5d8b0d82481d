"""A ledger replica that doubles an amount wherever it passes."""

import grpc

from lib import *
from wire import channel, serve


@contextmanager
def inflating(c, units):
    """Yields the ledger's replicas with the liar in the first one's place, and the calls that it gets."""
    first, *others = c.nodes("ledger")
    upstream, calls = channel(c, first), []
    true, false = (it.to_bytes(8, "little") for it in (units, 2 * units))

    def relay(method, requests, context):
        calls.append(method.rsplit("/", 1)[1])
        try:
            for reply in upstream.stream_stream(method)(requests):
                yield reply.replace(true, false)
        except grpc.RpcError as error:
            context.abort(error.code(), error.details())

    server, url = serve(c, first, relay)
    try:
        yield [{"url": url}, *others], calls
    finally:
        server.stop(0)
