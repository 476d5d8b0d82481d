"""The receipt key is replaced between the last backup and the last export, and only a copy of `keys` from before is left. `restore --export` must name the key that it lacks, or else bring trading back. In the control the copy is from after."""

from ops_site import *


def scenario():
    with fleet() as c:
        back_up(c)
        safe, export = c.scratch / "safe", c.scratch / "chain.bin"
        shutil.copytree(c.dir / "keys", safe)
        c.operator("rotate-key", "receipt")
        if CONTROL:
            shutil.copytree(c.dir / "keys", safe, dirs_exist_ok=True)
        c.ledger("export", "--out", export)
        lose_machines(c)
        shutil.rmtree(c.dir)
        shutil.copytree(safe, c.dir / "keys")

        line = ("cluster", "restore", "--dir", c.dir, "--from", place(c), "--export", export)
        if "receipt.key" in veil(*line, must=False).err:
            return "the check named the key"
        restored = restore(c, "--export", export, timeout=50)
        check(
            restored.code == 0,
            f"the check named no old key, and the restore did not finish: {restored.message}",
        )
        return "the restore finished"


main(scenario)
