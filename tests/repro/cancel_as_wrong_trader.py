"""An exchange loses the ledger while `rotate-key authority` waits for finality. A trader with the new URLs cancels while the ledger is silent, and that must hold. In the control the link stays up. Needs root, nft and rig.py."""

from rig import *
from taking import take

isolate()


def scenario():
    with rig(disks=False, ledger=1, sequencer=1, gateway=1, prover=1, exchange=1) as c:
        alice, bob = c.funded(alice="5 ETH 1 FEE", bob="5000 USDC 1 FEE")
        c.quiet()
        alice("sell", 1, "ETH/USDC", "--price", 2000)
        line = [lib.VEIL, "operator", "rotate-key", "authority", "--cluster", c.dir]
        rotation = subprocess.Popen(line, env=ENV, stderr=subprocess.PIPE, text=True)
        c.children.append(rotation)
        if not any("waiting for the change to be final" in it for it in rotation.stderr):
            raise Broken("the rotation did not begin")
        cut = c.cut([] if CONTROL else ["exchange-0"], ["ledger-0"])
        say(rotation.communicate(timeout=300)[1])

        c.signal(signal.SIGSTOP, "ledger-0")
        until(lambda: alice.attempt("cancel", "--all").code == 0, "cancel")
        c.signal(signal.SIGCONT, "ledger-0")
        c.heal(cut)
        c.trading()
        bought = take(bob)
        check(bought == "0", f"`cancel --all` was done, and the order then sold {bought} ETH")
        return "the cancel held"


main(scenario)
