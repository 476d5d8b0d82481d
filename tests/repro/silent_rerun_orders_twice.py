"""A command is killed while its order is on the way, and the sequencers fall silent after its rerun's first search.

That must not say `failed`.
"""

from losing import *

CONTROL = sys.argv[1:] == ["control"]  # The sequencers go on answering.
# A rerun reads the log's horizon just after its first search, and signs nothing without it.
HORIZON_READ = uint(1, 32) + uint(0xFFFF, 64)


class Fading(Lossy):
    """It stands in for the gateway too. Both fall silent once the wallet asks for the horizon."""

    def __init__(self, c):
        super().__init__(c)
        self.has_asked = False
        (node,) = c.nodes("gateway")
        self.upstream = channel(c, node)
        server, self.gateway = serve(c, node, self.pass_on)
        c.servers.append(server)

    def passes(self, message):
        self.has_asked |= HORIZON_READ in message
        return CONTROL or not self.has_asked

    def pass_on(self, method, requests, context):
        try:
            replies = self.upstream.stream_stream(method)(filter(self.passes, requests))
            yield from (reply for reply in replies if self.passes(b""))
        except grpc.RpcError as error:
            context.abort(error.code(), error.details())

    def up(self, message):
        return super().up(message) if self.passes(message) else []

    def down(self, message):
        return [message] if self.passes(b"") else []


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        (wallet,) = c.funded(wallet="5 ETH 5 FEE")
        sale = ("sell", 1, "ETH/USDC", "--price", 2000)
        link = Fading(c)
        link.lose(wallet, *sale)
        rerun = wallet.spawn(*sale, *link.flags, "--gateway", link.gateway)
        until(lambda: link.has_asked, "read of the horizon", pause=0.01)
        link.deliver()
        told = finish(rerun)
        if told.code != 0:
            until(lambda: wallet.attempt(*sale).code == 0, "order", 60, 1)
        placed = len(wallet("orders")["orders"])
        check(placed == 1, f"{placed} orders rest, after a rerun that exited with {told.code}")
        check(told.code != 1, f"the rerun failed: {told.message}")
        return "the command placed one order"


main(scenario)
