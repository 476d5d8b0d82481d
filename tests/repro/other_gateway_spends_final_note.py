"""The ledger and the sequencer go back to a backup, and so lose a final withdrawal. No machine reboots. One gateway runs throughout, and has both the lost block and the lost receipt. The other was stopped meanwhile. A rival spend of the same note must get no receipt through it.

In the control only the sequencer goes back. With `restart` the first gateway restarts too."""

from guards_rollback import *


def scenario():
    with fleet(sequencer=1, gateway=2) as c:
        alice, restored = Owner(c), ["ledger-0", "sequencer-0"]
        c.stop("gateway-1")
        c.stop(*restored)
        copy_data(c, *restored)
        c.start(*restored)
        c.trading()
        c.blocks(15)
        until(alice.withdraw, "a receipt")
        until(lambda: alice.final_actions() == 1, "a final withdrawal")
        c.stop(*restored)
        for name in restored[CONTROL:]:
            c.restore(name)
        if "restart" in sys.argv:
            c.stop("gateway-0")
        c.start("ledger-0")
        c.ready("ledger-0")
        if "restart" in sys.argv:
            c.start("gateway-0")
        c.start("sequencer-0", "gateway-1")
        alice.use(1)
        is_twice = rival_gets_receipt(alice, 20)
        status = c.status()
        say("gateway-0:", c.http("gateway-0", "/ready"))
        say({key: status.get(key) for key in ("accepting", "refusing", "warnings")})
        say(
            "status --check:", veil("cluster", "status", "--dir", c.dir, "--check", must=False).code
        )
        if is_twice:
            is_final = bool(within(60, lambda: alice.final_actions() == 1))
            check(
                False, f"a note whose withdrawal was final got a second receipt (final: {is_final})"
            )
        return "the rival spend got no receipt"


main(scenario)
