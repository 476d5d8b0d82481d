"""`cluster rebuild --yes` must return once trades are taken again, also while one gateway of two is down."""

from fleet import *


def scenario():
    with fleet(gateway=2) as c:
        (alice,) = c.funded(alice="100 USDC 1 FEE")
        alice("withdraw", 5, "USDC")
        c.quiet(alice)
        group = c.named("sequencer")
        c.kill(*group), c.wipe(*group), c.start(*group)
        if not CONTROL:
            c.kill("gateway-1")
        child = subprocess.Popen(
            [lib.VEIL, "cluster", "rebuild", "--dir", c.dir, "--yes"],
            env=ENV,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
        )
        c.children.append(child)
        c.trading()
        alice("withdraw", 5, "USDC")
        if not within(20, lambda: child.poll() is not None):
            child.kill()
            check(
                False,
                f"trades have been taken for 20 s, and the command still says: {finish(child).err.splitlines()[-1]}",
            )
        else:
            check(child.returncode == 0, f"it exited {child.returncode}")
        return "it returned"


main(scenario)
