"""An order is cancelled, and the sequencers then go back to an earlier backup: all of them, or one whose disk the operator trusts. The order must not trade. In the control they only restart."""

from fleet import *
from taking import take


def restore_past_a_cancel(is_vouched):
    with fleet(sequencer=3, exchange=1) as c:
        alice, bob = c.funded(alice="5 ETH 1 FEE", bob="9000 USDC 1 FEE")
        order = alice("sell", 1, "ETH/USDC", "--price", 2000)["id"]
        c.quiet(alice, bob)
        first, *others = group = c.named("sequencer")
        for name in group:
            c.back_up(name)
        c.ready(*group)
        c.trading()
        alice("cancel", order)
        c.stop(*group)
        if not CONTROL:
            c.restore(first)
            for name in others:
                c.wipe(name) if is_vouched else c.restore(name)
        c.start(*group)
        if is_vouched and not CONTROL:
            trust_disk(c, first)
        c.trading()
        check(take(bob) == "0", f"the cancelled order traded (with a trusted disk: {is_vouched})")
        # A trusted disk ends every order, so not even the wrong decision brings one back.
        c.operator("orders", "resume" if is_vouched else "end")
        check(take(bob) == "0", f"it traded after the decision (with a trusted disk: {is_vouched})")


def scenario():
    restore_past_a_cancel(is_vouched=False)
    restore_past_a_cancel(is_vouched=True)
    return "no backup brought the order back"


main(scenario)
