"""`rotate-key governor` is interrupted, and then a replica is moved. `replace` has the keys that govern at hand, so the old certificate must be revoked as it says."""

from fleet import *


def scenario():
    with fleet() as c:
        name, home = "sequencer-0", c.home
        if not CONTROL:
            keys = [c.dir / "keys" / f"governor-{n}.key" for n in (1, 2, 3)]
            c.stall(True)
            line = [lib.VEIL, "operator", "rotate-key", "governor", "--cluster", c.dir]
            run = subprocess.Popen(
                line, env=ENV, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
            )
            c.children.append(run)
            until(lambda: len(keys[0].read_text().split()) > 1, "new key", 30, 0.0002)
            run.kill(), run.wait(), c.stall(False), c.blocks(5)
            say("keys in each file:", [len(it.read_text().split()) for it in keys])
        c.kill(name)
        veil("cluster", "replace", "--dir", c.dir, name, c.host())
        c.home = lambda it: c.scratch / "new" if it == name else home(it)
        c.deploy(name), c.ready(name)
        said = lambda: [
            it for it in c.log(name).splitlines() if "revoked the" in it or "if this lasts" in it
        ]
        until(said, "word on the old certificate")
        check(
            "revoked the" in said()[-1],
            f"`replace` succeeded, and the node logs {json.loads(said()[-1])['message']}",
        )
        return "the old certificate was revoked"


main(scenario)
