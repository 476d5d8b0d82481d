"""Of three sequencers, only the leader's disk is damaged, by one bit. A sound follower that was down must rejoin (R8), and restarting the damaged one must mend it (I5)."""

from lib import *

CONTROL = sys.argv[1:] == ["control"]


def scenario():
    with cluster("1s", "--exchanges", 0, "--prover-slots", 1) as c:

        def node(name):
            return next(n for n in c.nodes("sequencer") if n["name"] == name)

        def run_until(blocks, condition):
            """Starts stopped sequencers meanwhile, as the systemd unit does."""
            goal, starts = c.ledger("status")["height"] + blocks, 0
            while c.ledger("status")["height"] < goal:
                for stopped in (n for n in c.nodes("sequencer") if not n.get("pid")):
                    veil("cluster", "start", "--dir", c.dir, stopped["name"], must=False)
                    starts += 1
                time.sleep(2)
                if condition():
                    return True, starts
            return False, starts

        def all_take_part():
            return all(
                n["up"] and not n["waiting_for"] for n in c.nodes("sequencer")
            ) and c.status().get("accepting")

        (alice,) = c.funded(alice="5 ETH 1 FEE")
        first = c.leader("sequencer")
        away = next(n for n in c.nodes("sequencer") if not n["leader"])
        c.kill(away)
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
        alice("revoke"), c.settle(alice), c.blocks(35)

        # The lead passes to the other member, which has cut its log as followers do.
        def other_leads():
            return c.leader("sequencer")["name"] != first["name"]

        for _ in range(20):
            if not other_leads():
                c.pause(first), time.sleep(1.5), c.resume(), time.sleep(1.5)
        leader = c.leader("sequencer")
        if leader["name"] == first["name"]:
            raise Broken("the lead did not change")

        if not CONTROL:
            with open(Path(leader["data_dir"]) / "nullifiers/nullifiers", "r+b") as file:
                file.seek(-5, os.SEEK_END)
                byte = file.read(1)[0]
                file.seek(-5, os.SEEK_END), file.write(bytes([byte ^ 1]))
        rejoined, starts = run_until(55, all_take_part)
        check(
            rejoined,
            f"{away['name']}, whose disk was sound, has not rejoined after 55 blocks and {starts} starts",
        )

        c.kill(
            node(leader["name"])
        )  # "A replica's disk is damaged: restart it, and it fetches a good copy"
        trading, _ = run_until(55, all_take_part)
        waits = {n["waiting_for"] for n in c.nodes("sequencer")}
        check(
            trading,
            f"55 blocks after the one damaged replica was restarted, nothing trades, and the members wait for {waits}",
        )
        return "the follower rejoined, and the damaged replica mended itself"


main(scenario)
