"""The sequencers' disks go missing, and they are rebuilt. Later two of the three lose their new disks, and one of those starts on its old one.

That log was given up, but is the longest. `recover --keep` names the leader, which has every receipt, so the group must go on from that.
If the command has not ended after 20 s, the leader's process restarts, except with `calm`. In the control the old disk stays away.
"""

from ops_trading import *


def scenario():
    with fleet(builder=1, exchange=1) as c:
        traders = Traders(c)
        last = lambda name: int(
            re.search(r"^veil_replica_last_index\S* (\d+)", c.http(name, "/metrics")[1], re.M)[1]
        )
        sequencers = c.named("sequencer")
        while last(sequencers[0]) < 300:
            traders.trade()
        traders.seller.kill()
        traders.buyer.kill()
        alice, bob = traders.alice, traders.bob
        c.quiet(alice, bob)
        c.cut_power(*sequencers)
        for name in sequencers:
            (c.home(name) / "data").rename(c.scratch / f"backup-{name}")
        c.start(*sequencers)
        until(lambda: c.rebuild("--yes").json.get("rebuilt"), "rebuild", 120, 1)
        c.trading()

        kept = c.leader("sequencer")["name"]
        lost = [it for it in sequencers if it != kept]
        (receipt,) = alice("withdraw", 1, "ETH")["receipts"]
        c.cut_power(*lost)
        c.wipe(*lost)
        CONTROL or shutil.copytree(c.scratch / f"backup-{lost[0]}", c.home(lost[0]) / "data")
        c.start(*lost)
        time.sleep(3)
        say({name: last(name) for name in sequencers}, "keeping", kept)
        child = start_command(c, "recover", "--keep", kept, "--yes")
        if "calm" not in sys.argv and not within(20, lambda: child.poll() is not None):
            c.kill(kept)
            time.sleep(4)
            c.start(kept)
        if not (ended := within(75, lambda: child.poll() is not None)):
            child.kill()
        done = finish(child)
        said = [
            it for it in done.err.splitlines() if re.search("goes on from s|copying|order:", it)
        ]
        say(said, [(it["name"], it.get("waiting_for")) for it in c.nodes("sequencer")])
        if check(ended and not done.code, f"it did not recover, and said {done.message[-170:]!r}"):
            bob("withdraw", 1, "USDC", "--wait")
            status = veil("receipt", "--cluster", c.dir, receipt)["status"]
            check(status in SETTLED, f"{kept} led, and yet its receipt is {status}")
        return "the group went on from its leader"


main(scenario)
