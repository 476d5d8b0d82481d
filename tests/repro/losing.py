"""A link to the exchange that loses every order, and passes the small messages before it."""

from cuttable import *

ORDER_BYTES = 3000


class Lossy(Link):
    def __init__(self, c):
        (self.node,), self.cluster, self.lost = c.nodes("exchange"), c, threading.Event()
        super().__init__(address(self.node))

    def pump(self, source, sink):
        is_up = sink.getpeername() == self.target
        try:
            while data := source.recv(1 << 16):
                if is_up and len(data) > ORDER_BYTES:
                    self.lost.set()
                    while source.recv(1 << 16):
                        pass
                    break
                sink.sendall(data)
        except OSError:
            pass
        self.close(source, sink)

    def lose(self, wallet, *args):
        """Runs a command until its order is lost on the way, and kills it."""
        c = self.cluster
        urls = lambda role: ",".join(node["url"] for node in c.nodes(role))
        exchange = self.node["url"].replace(address(self.node), self.address)
        line = ["wallet", *args, "--wallet", wallet.dir, "--exchange", exchange]
        line += ["--ledger", urls("ledger"), "--gateway", urls("gateway")]
        self.lost.clear()
        child = subprocess.Popen([VEIL, *map(str, line)], env=ENV)
        c.children.append(child)
        until(self.lost.is_set, "order on its way", 30)
        child.kill()
        child.wait()
