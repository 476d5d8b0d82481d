"""Two sequencers of three lose their disks, and the only gateway is lost with them. `cluster recover` must bring the group back, and then say
what is missing instead of waiting for trades. In the control the gateway runs."""

from ops_trading import *

KEPT, LOST = "sequencer-2", ("sequencer-0", "sequencer-1")


def scenario():
    with fleet() as c:
        CONTROL or c.kill("gateway-0")
        c.cut_power(*LOST)
        c.wipe(*LOST)
        c.start(*LOST)
        line = "recover", "--keep", KEPT, "--yes"
        child = start_command(c, *line)
        if not check(within(120, lambda: child.poll() is not None), "it waits for the gateway"):
            return
        done = finish(child)
        if not CONTROL:
            check(
                done.code and "no gateway is up" in done.message, f"it said {done.message[-200:]}"
            )
            c.start("gateway-0")
            done = finish(start_command(c, *line))
        check(not done.code and done["status"]["accepting"], f"it ended with {done.message[-200:]}")
        return "it ended, and trades are taken"


main(scenario)
