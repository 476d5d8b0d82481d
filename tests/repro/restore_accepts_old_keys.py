"""`rotate-key receipt` is interrupted while it waits for its decree, which takes effect. A restore of a later backup, with a copy of `keys` from before, must name the missing key. In the control, the rotation finishes."""

from ops_site import *


def scenario():
    with fleet() as c:
        shutil.copytree(c.dir / "keys", c.scratch / "safe")
        in_force = lambda: c.operator("status")["receipt_key"]
        old = in_force()
        line = [VEIL, "operator", "rotate-key", "receipt", "--cluster", c.dir]
        rotation = subprocess.Popen(
            line, env=ENV, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE
        )
        if not CONTROL:
            rotation.stderr.readline()
            time.sleep(1)
            rotation.terminate()
        rotation.wait(60)
        until(lambda: in_force() != old, "new key")
        c.blocks(3)
        back_up(c)

        lose_machines(c)
        shutil.rmtree(c.dir)
        shutil.copytree(c.scratch / "safe", c.dir / "keys")
        trial = veil("cluster", "restore", "--dir", c.dir, "--from", place(c), must=False)
        if "receipt.key" not in trial.err:
            check(False, f"the check named no key, and then: {restore(c, timeout=50).message}")
        return "the check named the old key"


main(scenario)
