"""A whole group is to move. `cluster replace` is run for each member while all are running. The first new machine says to start the others, which is done. The group must keep its data. In the control each move is finished before the next `replace`. With the argument `sequencer`, that group moves in place of the ledger."""

from fleet import *

ROLE = "sequencer" if "sequencer" in sys.argv[1:] else "ledger"


def scenario():
    with fleet(**{"sequencer": 1, ROLE: 3}) as c:
        c.ready(*c.running)
        (alice,) = c.funded(alice="5 ETH 1 FEE")
        c.quiet(alice)
        until(lambda: c.status()["batches"]["final"], "a final batch")
        names, home, old, moved = c.named(ROLE), c.home, dict(c.running), []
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
            said = lambda: c.http(name, "/ready")[1].strip()
            if CONTROL or len(names) == 1:
                c.ready(name)
            else:
                cues = "ready", "start them, on an empty disk", "older than the ledger"
                until(lambda: any(it in said() for it in cues), f"word from {name}", 90)
            say(name, "says:", said())
        status = until(
            lambda: (
                (it := c.status())["batches"]["sealed"] is not None
                and it["height"] is not None
                and it
            ),
            "a status",
        )
        say(status["height"], status["batches"], status["refusing"])
        say("old machines that run:", [it for it in names if old[it].poll() is None])
        if ROLE == "ledger":
            held = alice.restored("again").held()
            check(
                held == {"ETH": 5},
                f"the moved ledger began the chain again: a final deposit of 5 ETH is now {show(held)}",
            )
        else:
            check(
                within(30, lambda: c.status()["accepting"]),
                f"the moved sequencers began anew: {c.status()['refusing']}",
            )
        return "the group moved with its data"


main(scenario)
