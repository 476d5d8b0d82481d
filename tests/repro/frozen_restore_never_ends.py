"""A frozen rollup is restored from its backup, and an owner claims her funds. The restore must finish, and a backup must then be possible. In the control the rollup is not frozen."""

from ops_site import *


def scenario():
    with fleet("--exit-delay", 60, sequencer=1, block_time="500ms") as c:
        (alice,) = c.funded(alice="100 USDC 1 FEE")
        c.quiet(alice)
        if not CONTROL:
            c.kill("prover-0")
            alice("faucet", 1, "ETH")
            alice("deposit", 1, "ETH")
            until(lambda: c.ledger("status")["frozen"], "freeze", 90, 0.5)
            c.blocks(6)
        back_up(c)
        lose_machines(c)
        restore(c)
        alice("exit")
        if "restore has not finished" in back_up(c, must=False).message:
            again = veil(
                "cluster", "restore", "--dir", c.dir, "--from", place(c), "--yes", must=False
            )
            check(not again.code, f"the restore fails each time: {again.message}")
        backup = back_up(c, must=False)
        check(not backup.code, f"no backup can be made: {backup.message.split(': ')[-1]}")
        return "the restored ledger is backed up"


main(scenario)
