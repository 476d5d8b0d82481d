"""`operator upgrade` must fail while a node runs VEIL_OLD (0.6.0). The only gateway still does, and the ledger's leader restarts while the command
runs. The level must stay at 2, and the gateway must go on. In the control no replica restarts."""

import lib
from fleet import *

NEW = lib.VEIL


def scenario():
    use(OLD)
    with fleet(ledger=3, sequencer=1) as c:
        use(NEW)
        for name in [it for it in c.running if it != "gateway-0"]:
            c.stop(name)
            c.start(name)
            c.ready(name)
        c.trading()
        # The gateway tells its release every 2 s, so it can by chance reach a new leader first.
        for _ in range(1 if CONTROL else 5):
            leader = c.leader("ledger")["name"]
            command = subprocess.Popen(
                [NEW, "--json", "operator", "upgrade", "--cluster", c.dir],
                env=ENV,
                stdout=subprocess.PIPE,
                stderr=subprocess.PIPE,
            )
            c.children.append(command)
            time.sleep(3)
            if not CONTROL:
                c.stop(leader)
                c.start(leader)
                c.ready(leader)
            result = finish(command)
            say("upgrade:", result.code, result.message)
            if not result.code:
                break
        time.sleep(3)
        level = json.loads(c.http("ledger-0", "/release")[1])["format_level"]
        is_up = c.running["gateway-0"].poll() is None
        check(
            result.code and level == 2 and is_up,
            f"with a gateway running 0.6.0, `operator upgrade` exited {result.code}, the level is {level}, "
            f"and the gateway has {'gone on' if is_up else 'stopped'}",
        )
        return "the command refused, and the old node went on"


main(scenario)
