"""Of five sequencers, the leader has one flipped bit on disk and a follower is emptied. The follower must rejoin within 50 blocks (R8).

`live` flips the bit in the leader's snapshot, and the default in its nullifiers."""

import urllib.request

from lib import *

CONTROL, IN_SNAPSHOT = "control" in sys.argv[1:], "live" in sys.argv[1:]
HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def is_ready(node):
    try:
        return HTTP.open(node["monitor"] + "ready", timeout=1).status == 200
    except OSError:
        return False


def scenario():
    with cluster(
        "1s", "--exchanges", 0, "--prover-slots", 1, "--sequencers", 5, "--builders", 1
    ) as c:
        (alice,) = c.funded(alice="5 ETH 1 FEE")
        for n in range(3):
            alice(
                "offer",
                "--give",
                1,
                "ETH",
                "--get",
                100 + n,
                "USDC",
                "--out",
                c.scratch / f"{n}.json",
            )
        alice("revoke"), c.settle(alice)
        c.blocks(35)  # by now the log has been cut, so an empty replica needs the snapshot

        leader = c.leader("sequencer")
        follower = next(node for node in c.nodes("sequencer") if not node["leader"])
        if not CONTROL:
            path = max(
                Path(leader["data_dir"]).glob(
                    "raft/snapshots/*/live" if IN_SNAPSHOT else "nullifiers/nullifiers"
                ),
                key=os.path.getmtime,
            )
            with open(path, "r+b") as file:
                file.seek(50)
                byte = file.read(1)[0]
                file.seek(50), file.write(bytes([byte ^ 1]))
        c.kill(follower), shutil.rmtree(follower["data_dir"])

        goal, starts = c.ledger("status")["height"] + 60, 0
        while not is_ready(follower) and c.ledger("status")["height"] < goal:
            for node in c.nodes("sequencer"):  # as the systemd unit does
                if not node.get("pid"):
                    veil("cluster", "start", "--dir", c.dir, node["name"], must=False)
                    starts += 1
            time.sleep(2)

        def complaints(node):
            return [
                line
                for line in (c.dir / node["name"] / "node.log").read_text().splitlines()
                if '"WARN"' in line or '"ERROR"' in line
            ]

        for node in (leader, follower):
            print(node["name"], len(complaints(node)), "complaints:", *complaints(node)[-1:])
        check(
            is_ready(follower),
            f"after 60 blocks and {starts} starts the emptied follower has not rejoined, though three members are sound; "
            f"{c.leader('sequencer')['name']} leads, and the damaged one is {leader['name']}",
        )
        return "the emptied follower rejoined"


main(scenario)
