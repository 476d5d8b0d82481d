"""One flipped bit in a node's `trust` file makes it ignore every later revocation, so it goes on serving a removed gateway."""

from faulty import *


def scenario():
    with cluster("1s", "--exchanges", 0, "--sequencers", 1) as c:
        veil("cluster", "down", "--dir", c.dir)
        shutil.rmtree(c.dir)
        veil(
            "cluster",
            "up",
            "--dir",
            c.dir,
            "--detach",
            *c.flags[:-6],
            "--gateways",
            2,
            "--exchanges",
            0,
            "--sequencers",
            1,
        )
        c.operator("set-fee", "0.001")  # Any decree makes the nodes store the file.
        (sequencer,), gateway = c.nodes("sequencer"), c.nodes("gateway")[1]
        trust = until(
            lambda: next(c.dir.rglob(f"{sequencer['name']}/**/trust"), None), "trust file"
        )
        stop(c, sequencer)
        if not CONTROL:
            damaged = bytearray(trust.read_bytes())
            damaged[3] ^= 1  # In the revision.
            trust.write_bytes(damaged)
        veil("cluster", "start", "--dir", c.dir, sequencer["name"], must=False)
        if not within(20, lambda: page(sequencer, "ready")[0] == 200):
            check(
                "trust" in (c.dir / sequencer["name"] / "node.log").read_text(),
                "(setup) the sequencer did not start",
            )
            return "the node named the damage"

        removed = veil("cluster", "remove", gateway["name"], "--dir", c.dir)
        print("remove:", removed.code, removed.out.strip(), removed.err)
        again = subprocess.Popen(
            [VEIL, "node", "--config", c.dir / gateway["name"] / "node.toml"],
            stderr=subprocess.DEVNULL,
        )
        c.children.append(again)
        is_served = within(10, lambda: page(gateway, "ready")[0] == 200)
        check(
            not is_served,
            "`cluster remove` gave no warning, and the sequencer still serves the removed gateway, whose /ready is 200",
        )
        return "the removed gateway was cut off"


main(scenario)
