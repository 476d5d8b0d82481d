"""A market is halted while one member of the exchange is down. Then all are emptied, as operations.md says, or go back to a backup.
The halt must hold whichever member leads. In the control that member is up for the halt."""

from fleet import *


def scenario():
    with fleet(sequencer=1, exchange=3) as c:
        group = c.named("exchange")
        saved = lambda it: (path := c.home(it) / "keys/market-rules").exists() and path.read_bytes()

        def change(flag, members):
            c.operator("market", "ETH/USDC", flag)
            until(
                lambda: all(
                    saved(it) == (c.dir / it / "keys/market-rules").read_bytes() for it in members
                ),
                "the saved rules",
                60,
            )

        def is_halted():
            c.start(*group), c.ready(*group), c.trading()
            return c.operator("market", "ETH/USDC")["halted"]

        change("--resume", group)
        for name in group:
            c.back_up(name)
        change("--halt", group)
        c.kill(*group)
        for name in group:
            c.restore(name)
        check(is_halted(), "a backup has lifted the halt")

        for away in group * 2:
            change("--resume", group)
            if not CONTROL:
                c.kill(away)
            change("--halt", [it for it in group if it != away])
            c.kill(*group), c.wipe(*group)
            if not is_halted():
                return check(False, f"the halt is gone, as {away} had missed it")
        return "the halt held"


main(scenario)
