"""Two sequencers are to move. `cluster replace` is run for both while all are running, and then the first new folder is started. The group must go on. In the control each move is finished before the next `replace`."""

from fleet import *

ROLE = next((it for it in sys.argv[1:] if it in ("ledger", "exchange")), "sequencer")


def scenario():
    with fleet(**{"sequencer": 1, ROLE: 3}) as c:
        c.ready(*c.running)
        names, home, old, moved = c.named(ROLE)[:2], c.home, dict(c.running), []
        c.home = lambda it: c.scratch / "new" / it if it in moved else home(it)
        replace = lambda it: veil("cluster", "replace", "--dir", c.dir, it, c.host(), must=False)
        if not CONTROL:
            # A `replace` that refuses while another move is unfinished is a fix.
            names = [name for name in names if replace(name).code == 0]
            check(names, "no move was allowed")
        for name in names:
            if CONTROL and replace(name).code:
                raise Broken("`replace` failed")
            moved.append(name), c.deploy(name)
            gone = lambda: [it for it in names if it not in moved and old[it].poll() is not None]
            until(lambda: gone() or c.http(name, "/ready")[0] == 200, f"/ready of {name}", 90)
            if stopped := gone():
                check(False, f"starting the new {name} stopped {stopped[0]}, before its turn")
                moved.append(stopped[0]), c.deploy(stopped[0])
                if within(20, lambda: "trust_disk" in c.http(name, "/ready")[1]):
                    check(False, "with both new machines up, the group asks for trust_disk")
                return
        c.trading()
        return "the group went on"


main(scenario)
