"""A firewall keeps traders from an exchange's leader, which every node still reaches. Another member must take over (E9). Needs root, nft and rig.py."""

from rig import *

isolate()


def scenario():
    with rig(disks=False, ledger=1, sequencer=1, gateway=1, prover=1, exchange=3) as c:
        (alice,) = c.funded(alice="5 ETH 1 FEE")
        Daemon(alice).post("/orders", market="ETH/USDC", side="sell", amount="1", price="2000")
        old = c.lead("exchange")
        host, port = c.addr(old)
        # Only the nodes' connections have a mark.
        c.rules["traders"] = [f"ct mark 0 ip daddr {host} tcp dport {port} drop"]
        c.rewire()
        say("traders are cut off")
        bob = c.wallet("bob")
        with meanwhile(lambda: bob.attempt("book", "ETH/USDC", timeout=300), 1) as asked:
            moved = within(120, lambda: c.lead("exchange") != old)
            say("the lead has moved" if moved else "the lead has stayed")
            check(moved, f"{old} still leads after 120 s")
            if moved:
                check(within(90, lambda: any(not it.code for it in asked)), "no trader is served")
            c.heal("traders")
        return "the lead moved to a member that traders reach"


main(scenario)
