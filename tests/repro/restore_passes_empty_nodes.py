"""A backup has a receipt that is not settled yet. It is restored by docs/recovery.md, but the sequencer first starts with its data disk unmounted.
Step 6 must not give that receipt up, or call the cluster restored. With `ledger`, the ledger's disk is unmounted too. In the control all are mounted."""

from fleet import *

ROLES = {"ledger": 1, "sequencer": 1, "gateway": 1, "prover": 1, "exchange": 1}
UNMOUNTED = [] if CONTROL else ["sequencer-0", *["ledger-0"] * ("ledger" in sys.argv[1:])]


def scenario():
    with fleet(**ROLES) as c:
        alice, bob = c.funded(alice="100 USDC 1 FEE", bob="1 FEE")
        invoice, place = c.scratch / "invoice.json", c.scratch / "backup"
        bob("invoice", 40, "USDC", "--out", invoice)
        c.quiet(alice, bob)
        alice("pay", invoice)
        c.kill("prover-0")
        veil("cluster", "backup", "--dir", c.dir, "--to", place)
        names = list(c.running)
        c.cut_power(*(name for name in names if name != "prover-0"))
        shutil.rmtree(c.scratch / "hosts")

        restore = "cluster", "restore", "--dir", c.dir, "--from", place, "--yes"
        veil(*restore)
        for name in names:
            shutil.copytree(c.dir / name, c.home(name))
        for name in UNMOUNTED:
            (c.home(name) / "data").rename(c.scratch / f"disk-{name}")
            (c.home(name) / "data").mkdir()
        c.start(*names)
        until(lambda: all(node["up"] for node in c.status()["nodes"]), "nodes")
        try:
            result = veil(*restore, must=False, timeout=60)
        except subprocess.TimeoutExpired:
            check(not CONTROL, "the restore does not end")
            return "the restore waited for the disks"
        if result.code:
            check(not CONTROL, f"the restore failed: {result.message}")
            return "the restore refused to go on without its data"

        c.quiet()
        held = [it.restored(f"{it.dir.name}-again").held() for it in (alice, bob)]
        again = veil("cluster", "backup", "--dir", c.dir, "--to", place, must=False)
        is_kept = again.code or any(place.glob("kept-*"))
        check(
            held == [{"USDC": 60}, {"USDC": 40}],
            f"`cluster restore` said that it restored {result['final_height']} final blocks, but of "
            f"a receipted payment of 40 USDC in the backup, the payer holds {show(held[0])} and the "
            f"payee {show(held[1])}. The next backup {'kept' if is_kept else 'replaced'} that one",
        )
        return "the backup's receipt settled"


main(scenario)
