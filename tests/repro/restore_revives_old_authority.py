"""The authority is replaced after the last backup, and the cluster is then restored. A certificate of the old authority must stay void. In the control the backup comes after the rotation."""

from ops_site import *


def scenario():
    with fleet(sequencer=1) as c:
        c.operator("rotate-key", "authority")
        back_up(c)
        old = shutil.copytree(c.dir, c.scratch / "old")
        c.operator("rotate-key", "authority")
        if CONTROL:
            back_up(c)
        lose_machines(c)
        if (restored := restore(c)).code:
            raise Broken(f"the restore failed: {restored.message}")

        status = veil("cluster", "status", "--dir", old)
        check(not status["accepting"], "the sequencers answer a certificate of the old authority")
        (alice,) = c.funded(alice="5 ETH 1 FEE")
        alice("withdraw", 1, "ETH")
        c.operator("rotate-key", "authority")
        c.trading()
        return "the old certificate stayed void"


main(scenario)
