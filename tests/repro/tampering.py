"""A stand-in for a gateway, which treats submitted actions in its own way and passes all else on."""

import grpc

from lib import *
from wire import channel, serve

SUBMIT = "/veil.v1.gateway.Gateway/Submit"


class Gateway:
    """`submit(requests)` yields its replies to `call`, and may use `honestly`."""

    def __init__(self, c, submit, call=SUBMIT):
        (self.node,), self.cluster = c.nodes("gateway"), c
        self.upstream = channel(c, self.node)

        def relay(method, requests, context):
            try:
                if method == call:
                    context.send_initial_metadata(())
                    yield from submit(requests)
                else:
                    yield from self.upstream.stream_stream(method)(requests)
            except grpc.RpcError as error:
                context.abort(error.code(), error.details())

        self.server, self.url = serve(c, self.node, relay)

    def honestly(self, requests):
        return self.upstream.stream_stream(SUBMIT)(requests)

    def pass_on(self, request):
        """Returns the operator's answer."""
        done = threading.Event()

        def once():
            yield request
            done.wait()

        reply = next(reply for reply in self.honestly(once()) if reply)
        done.set()
        return reply
