"""A firewall keeps all traders but one from an exchange's leader. It must see that it should give way (E9). In the control that one is cut off too. Needs root, nft and rig.py."""

from rig import *

isolate()

INSIDER = 2999


def scenario():
    with rig(disks=False, ledger=1, sequencer=1, gateway=1, prover=1, exchange=3) as c:
        if not CONTROL:
            c.nft(f"add rule ip t o ct state new meta skgid {INSIDER} ct mark set {INSIDER}\n")
        (alice,), gid = c.funded(alice="5 ETH 1 FEE"), os.getgid()
        os.setresgid(*[INSIDER] * 3)
        daemon = Daemon(alice)
        os.setresgid(*[gid] * 3)
        daemon.post("/orders", market="ETH/USDC", side="sell", amount="1", price="2000")
        old = c.lead("exchange")
        host, port = c.addr(old)
        # Only the nodes' connections have a mark, and the insider's.
        c.rules["traders"] = [f"ct mark 0 ip daddr {host} tcp dport {port} drop"]
        c.rewire()
        others = [c.wallet(name) for name in ("bob", "carol", "dave")]
        ask_all = lambda: [*map(finish, [it.spawn("book", "ETH/USDC") for it in others])]
        # A busy machine can move the lead too, so the reason counts and not the move.
        has_seen = lambda: c.metric(old, 'veil_replica_lacks{need="new_callers"}')
        until(lambda: has_seen() is not None, "metric")
        with meanwhile(ask_all, 1):
            check(within(40, has_seen), "the leader sees no reason to give way")
            c.heal("traders")
        return "the leader saw that most traders cannot reach it"


main(scenario)
