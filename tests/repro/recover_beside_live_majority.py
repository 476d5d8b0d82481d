"""Two replicas of three run on, and serve every node. Only the third replica and the operator's machine are cut off from them.

`cluster recover --yes` must change nothing while another node shows that. For the ledger that is a gateway, or else a sequencer. For the
sequencers it is a gateway, even one that refuses trades, or else an exchange. In the control the two are dead, and the command goes ahead.
Needs root and nft.
"""

from cut_off import *

NEAR_GROUP = 4243


def attempt(role):
    with fleet(**{"ledger": 1, "sequencer": 1, "exchange": 1, role: 3}) as c:
        kept, lost = f"{role}-2", (f"{role}-0", f"{role}-1")
        *far, near = (re.search("@(.*):", it["url"])[1] for it in c.nodes(role))
        start_far(c, lost)
        c.stop(kept)
        os.setgid(NEAR_GROUP)
        c.start(kept)
        os.setgid(0)
        c.ready(kept)
        c.trading()
        if role == "sequencer":
            c.stall(True)
            until(lambda: c.status().get("refusing"), "refusal of trades")
        CONTROL and c.kill(*lost)
        hosts, listed = c.hosts_file(**{role: 2}), (c.dir / "cluster.toml").read_text()
        has_moved = lambda: (c.dir / "cluster.toml").read_text() != listed

        with dropping({FAR_GROUP: [near], NEAR_GROUP: far}):
            time.sleep(5)
            for witness in "gateway-0", "sequencer-0" if role == "ledger" else "exchange-0":
                os.setgid(NEAR_GROUP)
                child = start_command(c, "recover", "--keep", kept, "--hosts", hosts, "--yes")
                os.setgid(0)
                until(lambda: has_moved() or child.poll() is not None, "decision", 90)
                if has_moved():
                    return check(CONTROL, f"it replaced {role} replicas that still serve {witness}")
                said = finish(child).message
                if not check(not CONTROL and "still served" in said, f"it said: {said}"):
                    return
                c.stop(witness)


def scenario():
    for role in "ledger", "sequencer":
        attempt(role)
    return "it replaced only a majority that served nobody"


main(scenario)
