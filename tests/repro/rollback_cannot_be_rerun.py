"""A cluster of VEIL_OLD (0.6.0) is rolled to this release, and then back with `cluster restart --exec`, which only this release has.

The roll back fails once, as an ssh call can. The manual says to run it again, and that must finish it. In the control no call fails.
"""

from ops_trading import *

NEW = lib.VEIL


def scenario():
    use(OLD)
    with fleet(sequencer=3, exchange=1) as c:
        asked, broken = c.scratch / "asked", c.scratch / "broken"
        asked.mkdir()
        broken.mkdir()
        use(NEW)
        installed = [NEW]

        def manage():
            for request in asked.iterdir():
                c.stop(request.name)
                use(installed[0])
                c.start(request.name)
                use(NEW)
                request.unlink()

        def roll():
            step = f"touch {asked}/{{name}}; while [ -e {asked}/{{name}} ]; do sleep 0.1; done"
            line = f"if rm {broken}/{{name}} 2>/dev/null; then exit 255; fi; {step}"
            done = finish(start_command(c, "restart", "--exec", line), 200)
            say(f"it exited {done.code}: {done.message[-200:]!r}")
            return done

        with meanwhile(manage, 0.02):
            if roll().code:
                raise Broken("the upgrade failed")
            installed[0] = OLD
            if not CONTROL:
                (broken / "sequencer-1").touch()
                if not roll().code:
                    raise Broken("the failed call went unnoticed")
            done = roll()
        left = [name for name in c.running if c.http(name, "/run")[0] != 404]
        check(not done.code, f"the roll back ended with: {done.message.splitlines()[-1]}")
        check(not left, f"these still run the new release: {left}")
        return "every node went back"


main(scenario)
