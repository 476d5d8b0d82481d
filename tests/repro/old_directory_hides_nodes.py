"""Two sequencers are added, and `cluster publish` is then run in a copy of the cluster's directory from before that. Prometheus must go on learning of the new sequencers. In the control it is run in the latest directory."""

from fleet import *


def watched(c):
    targets = json.loads(c.http("gateway-0", "/targets")[1])
    return sum(it["labels"]["node_role"] == "sequencer" for it in targets)


def scenario():
    with fleet(sequencer=1, exchange=1, block_time="500ms") as c:
        old = shutil.copytree(c.dir, c.scratch / "old")
        c.ready(*c.add(sequencer=2))
        until(lambda: watched(c) == 3, "three sequencers among the targets")
        result = veil("cluster", "publish", "--dir", c.dir if CONTROL else old, must=False)
        check(
            not within(5, lambda: watched(c) != 3),
            f"`publish` gave {result.code} and warned {result.err!r}, "
            f"and /targets now has {watched(c)} of the 3 sequencers",
        )
        return "every sequencer is still watched"


main(scenario)
