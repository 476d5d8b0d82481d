"""A cluster of 0.5.0 lists a token after its backup, and halts its market. It is restored, and lists that token again under the same number. The market must still be halted. In the control the backup has the listing.

Needs release 0.5.0 as VEIL_OLD."""

from ops_site import *


def scenario():
    new = lib.VEIL
    use(OLD)
    with fleet(sequencer=1, exchange=1, block_time="500ms") as c:
        back_up(c)
        c.operator("list-token", "OIL", "--decimals", 2)
        if CONTROL:
            back_up(c)
        c.operator("market", "OIL/USDC", "--halt")
        lose_machines(c)
        use(new)
        if (restored := restore(c)).code:
            raise Broken(f"the restore failed: {restored.message}")
        c.operator("list-token", "OIL", "--decimals", 2)
        check(c.operator("market", "OIL/USDC")["halted"], "listing the token again lifted its halt")
        return "the market stayed halted"


main(scenario)
