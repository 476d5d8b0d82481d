"""A link to the exchange that loses every order, and passes the small messages before it."""

from cuttable import *

ORDER_BYTES = 3000


class Lossy(Link):
    def __init__(self, c):
        self.node, self.cluster, self.lost = c.nodes("exchange")[0], c, threading.Event()
        self.gate = None
        super().__init__(address(self.node))

    def pump(self, source, sink):
        is_up = sink.getpeername() == self.target
        try:
            while data := source.recv(1 << 16):
                if is_up and len(data) > ORDER_BYTES:
                    self.lost.set()
                    if self.gate and self.gate.wait():
                        sink.sendall(data)
                        continue
                    while source.recv(1 << 16):
                        pass
                    break
                sink.sendall(data)
        except OSError:
            pass
        self.close(source, sink)

    def lose(self, wallet, *args):
        """Runs a command until its order is lost on the way, and kills it."""
        child = self.start(wallet, *args)
        child.kill()
        child.wait()

    @contextmanager
    def delaying(self, wallet, *args):
        """Yields a command whose order is on its way, and then lets that arrive."""
        self.gate = threading.Event()
        yield self.start(wallet, *args)
        self.gate.set()

    def start(self, wallet, *args):
        c = self.cluster
        urls = lambda role: ",".join(node["url"] for node in c.nodes(role))
        exchange = self.node["url"].replace(address(self.node), self.address)
        line = ["wallet", *args, "--wallet", wallet.dir, "--exchange", exchange]
        line += ["--ledger", urls("ledger"), "--gateway", urls("gateway")]
        line += ["--cluster", c.dir] * (len(c.nodes("exchange")) > 1)
        self.lost.clear()
        child = subprocess.Popen([VEIL, *map(str, line)], env=ENV)
        c.children.append(child)
        until(self.lost.is_set, "order on its way", 30)
        return child
