"""The receipt key was replaced, and only `keys` from before that survive the loss of every machine. After `restore --without-keys` and `rotate-key receipt`, the cluster must trade again. In the control the latest keys survive."""

from ops_site import *
from patient import steadily


def scenario():
    with fleet(sequencer=1) as c:
        (alice,) = c.funded(alice="100 USDC 1 FEE")
        shutil.copytree(c.dir / "keys", c.scratch / "safe")
        c.operator("rotate-key", "receipt")
        c.quiet(alice)
        back_up(c)
        lose_machines(c)
        if not CONTROL:
            shutil.rmtree(c.dir)
            shutil.copytree(c.scratch / "safe", c.dir / "keys")
        restore(c, "--without-keys", timeout=30)
        c.operator("rotate-key", "receipt", timeout=200)
        if not within(60, lambda: c.status().get("accepting")):
            check(False, f"trades stay refused: {c.status()['refusing']}")
            # This is the way out that the known issues give.
            c.stop(*(names := c.named("sequencer") + c.named("builder")))
            c.wipe(*names)
            c.start(*names)
            check(not (rebuilt := c.rebuild("--yes")).code, f"no rebuild: {rebuilt.message}")
        steadily(alice, "withdraw", 1, "USDC")
        return "it trades under the new key"


main(scenario)
