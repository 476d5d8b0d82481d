"""A backup holds an unsettled receipt. The cluster settles that and a later one, and its sequencer stops. A backup of the ledger alone then makes the restore rebuild, which must give up neither."""

from ops_site import *


def scenario():
    with fleet(sequencer=1) as c:
        (alice,) = c.funded(alice="100 USDC 1 FEE")
        c.quiet(alice)
        alice("withdraw", 5, "USDC")
        back_up(c)
        if [row["status"] for row in alice.history("withdrawal")] != ["receipted"]:
            raise Broken("the withdrawal was final before the backup")
        alice("withdraw", 7, "USDC")
        c.quiet(alice)
        c.stop("sequencer-0")
        if "final_height" not in back_up(c, must=False).json:
            raise Broken("the ledger was not backed up alone")
        lose_machines(c)
        if (restored := restore(c)).code:
            raise Broken(f"the restore failed: {restored.message}")
        twin = alice.restored("twin")
        held = twin.held(), twin.held("ledger_balances")
        check(held == ({"USDC": 88}, {"USDC": 12}), f"the owner holds {held}")
        return "both withdrawals were paid"


main(scenario)
