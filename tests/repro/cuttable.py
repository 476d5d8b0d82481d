"""Relays between a cluster's nodes that can be cut one by one."""

import re

from lib import *


class Link:
    """A TCP relay to `target` that can be cut."""

    def __init__(self, target):
        host, port = target.rsplit(":", 1)
        self.target, self.is_cut, self.open = (host, int(port)), False, []
        self.server = socket.create_server(("127.0.0.1", 0))
        self.address = "127.0.0.1:%d" % self.server.getsockname()[1]
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        while True:
            near = self.server.accept()[0]
            try:
                if self.is_cut:
                    raise OSError
                far = socket.create_connection(self.target)
            except OSError:
                near.close()
                continue
            self.open += [near, far]
            for ends in ((near, far), (far, near)):
                ends[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.pump, args=ends, daemon=True).start()

    def pump(self, source, sink):
        try:
            while data := source.recv(1 << 16):
                sink.sendall(data)
        except OSError:
            pass
        self.close(source, sink)

    def close(self, *ends):
        for end in ends:
            try:
                end.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass

    def cut(self):
        self.is_cut = True
        self.close(*self.open)


def address(node):
    return re.search("@(.*)/", node["url"])[1]


def relay(c, callers, called):
    """Restarts the nodes of role `callers` with a link of their own to each node of role `called`. Returns the links by both names."""
    links, targets = {}, c.nodes(called)
    for caller in c.nodes(callers):
        config = c.dir / caller["name"] / "node.toml"
        text = config.read_text()
        for target in targets:
            link = links[caller["name"], target["name"]] = Link(address(target))
            text = text.replace(f"@{address(target)}/", f"@{link.address}/")
        config.write_text(text)
        veil("cluster", "restart", "--dir", c.dir, caller["name"])
    return links
