"""The authority was replaced, and only `keys` from before that survive the loss of every machine. `restore --without-keys` must bring the ledger back. With `hosts` it uses new machines. In the control the key that was replaced is the unsealing key."""

from ops_site import *


def scenario():
    with fleet(sequencer=1, block_time="500ms") as c:
        c.funded(alice="100 USDC 1 FEE")
        shutil.copytree(c.dir / "keys", c.scratch / "safe")
        key = "unsealing" if CONTROL else "authority"
        c.operator("rotate-key", key)
        height = back_up(c)["final_height"]
        lose_machines(c)
        shutil.rmtree(c.dir)
        shutil.copytree(c.scratch / "safe", c.dir / "keys")

        checked = veil("cluster", "restore", "--dir", c.dir, "--from", place(c), must=False)
        if "--without-keys" not in checked.message:
            raise Broken(f"the check said: {checked.message}")
        flags = ["--without-keys"]
        if "hosts" in sys.argv:
            flags += ["--hosts", c.hosts_file(ledger=1, sequencer=1, gateway=1, prover=1)]
        # It cannot return before the lost key has been replaced.
        restore(c, *flags, timeout=20)
        ledger = veil("ledger", "status", "--cluster", c.dir, must=False)
        if ledger.json.get("final_height", 0) < height:
            check(False, f"the ledger did not come back: {ledger.message}")
            return None
        rotated = c.operator("rotate-key", key, must=False)
        check(
            within(10, lambda: c.status()["accepting"]),
            f"`rotate-key {key}` gave {rotated.code}, and trades stay refused: "
            f"{c.status()['refusing']}",
        )
        return "the ledger came back, and the cluster trades"


main(scenario)
