"""A cluster of VEIL_OLD (0.6.0) runs this release. Its exchange works, but its HTTP port is out of the operator's reach.

`operator upgrade` cannot learn whether that exchange has the new formats, so it must fail and name it. In the control the exchange is down, and
the command succeeds.
"""

from fleet import *

NEW, HIDDEN = lib.VEIL, "exchange-0"


def scenario():
    use(OLD)
    with fleet(sequencer=1, exchange=1) as c:
        use(NEW)
        for name in list(c.running):
            c.stop(name)
            c.start(name)
            c.ready(name)
        c.trading()
        # With the wrong port in its list, the command sees what it would behind a firewall.
        monitor = c.nodes("exchange")[0]["monitor"].split("/")[2]
        listed = c.dir / "cluster.toml"
        listed.write_text(listed.read_text().replace(monitor, monitor.split(":")[0] + ":1"))
        CONTROL and c.stop(HIDDEN)

        done = c.operator("upgrade", must=False)
        level = json.loads(c.http("ledger-0", "/release")[1])["format_level"]
        said = f"it exited {done.code} at level {level}: {done.message[-200:]}"
        if CONTROL:
            check(not done.code and level == 3, said)
        else:
            check(done.code and level == 2 and HIDDEN in done.message, said)
        return "it passed over only a node that was down"


main(scenario)
