"""Idle connections take all of a node's file descriptors, as its HTTP port ignores the quarter kept for files, and the replica stops."""

import re
import resource

from faulty import *


def scenario():
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with cluster("1s", "--exchanges", 0, "--sequencers", 1) as c:
        node = next(node for node in c.nodes("ledger") if not node["leader"])
        stop(c, node)
        config = c.dir / node["name"] / "node.toml"  # So that it needs a new file within seconds.
        config.write_text(
            re.sub(r"snapshot_every_bytes = \d+", "snapshot_every_bytes = 2000", config.read_text())
        )
        replica = subprocess.Popen(
            [VEIL, "node", "--config", config],
            stderr=subprocess.PIPE,
            env=ENV | {"RUST_LOG": "off"},
            preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (1024, 1024)),
        )
        c.children.append(replica)
        until(lambda: page(node, "ready")[0] == 200, "start")
        ports = [int(re.search(r":(\d+)/", url)[1]) for url in (node["url"], node["monitor"])]

        # Five clients, each within its limits. In the control they leave the HTTP port alone.
        for _ in range(4):
            held = []
            for port, each in zip(ports, (180, 0 if CONTROL else 60), strict=False):
                for client in range(2, 7):
                    for _ in range(each if replica.poll() is None else 0):
                        held.append(socket.socket())
                        held[-1].bind((f"127.0.0.{client}", 0))
                        held[-1].connect_ex(("127.0.0.1", port))
                time.sleep(0.3)
            time.sleep(3)
            for link in held:
                link.close()
        check(
            replica.poll() is None,
            f"the replica stopped: {replica.poll() is not None and replica.stderr.read().decode().strip()[-160:]}",
        )
        return "the replica kept descriptors for its files"


main(scenario)
