"""Backups are made from a copy of the cluster's directory, and `rotate-key data` is run in the other. A restore with the copy's keys must either
refuse them or work. In the control the key that is replaced is the receipt key."""

from ops_site import *
from patient import steadily


def scenario():
    with fleet() as c:
        (alice,) = c.funded(alice="100 USDC 1 FEE")
        copy = c.scratch / "copy"
        shutil.copytree(c.dir, copy)
        c.operator("rotate-key", "receipt" if CONTROL else "data")
        steadily(alice, "withdraw", 7, "USDC")
        c.dir = copy
        made = back_up(c, must=False)
        say("backup:", made.code, made.err)
        if made.code:
            return "the backup refused the old copy"

        lose_machines(c)
        keep_only_keys(c)
        looked = veil("cluster", "restore", "--dir", c.dir, "--from", place(c), must=False)
        say("check:", looked.err.splitlines()[:1], looked.message)
        if "--yes" not in looked.message:
            return "the check named the old key"
        restored = restore(c, timeout=150)
        say("restore:", restored.code, restored.message, stopped(c))
        check(
            not restored.code,
            "the check called the backup whole and named no key, but with those keys "
            f"the restore exited {restored.code}, and {len(stopped(c))} sequencers stopped",
        )
        return "the cluster came back"


main(scenario)
