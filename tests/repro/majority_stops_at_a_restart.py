"""Three of five sequencers must go on trading after one of them restarts, after one crashes, and after all stop. So must four of five after a stop of every node. With `three`, the group has three members."""

from fleet import *

SIZE = 3 if "three" in sys.argv else 5


def scenario():
    with fleet(sequencer=SIZE) as c:
        (alice,) = c.funded(alice="100 USDC 1 FEE")
        group = c.named("sequencer")
        lost, kept = group[: SIZE // 2], group[SIZE // 2 :]

        def trades_after(what):
            if not within(60, lambda: c.status()["accepting"]):
                raise Broken(f"a majority runs on intact disks, and takes no trades after {what}")
            alice("withdraw", 1, "USDC")

        c.ready(*group)
        c.stop(*c.running)
        c.start(*(name for name in c.running if name != lost[0]))
        trades_after("a stop of every node")
        c.kill(*lost)
        for what, stop, names in [
            ("a restart", c.stop, kept[:1]),
            ("a crash", c.kill, kept[-1:]),
            ("a crash of all", c.kill, kept),
        ]:
            stop(*names)
            c.start(*names)
            trades_after(what)
        c.start(*lost)
        c.ready(*group)
        c.settle(alice)
        settled = [row for row in rows(alice) if row[2] in SETTLED]
        check(len(settled) == 4, f"the receipts are {rows(alice)}")
        return "every majority traded"


main(scenario)
