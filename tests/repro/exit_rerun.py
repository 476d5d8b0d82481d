"""An `exit` is rerun after its note was parked: with --wait under its request id, and after an interrupted `exit --wait`. Each must claim the note."""

from books import *

CONTROL = sys.argv[1:] == ["control"]


def scenario():
    with cluster("1s", "--exchanges", 0, "--sequencers", 1) as c:
        named, stopped = c.funded(named="100 USDC 1 FEE", stopped="100 USDC 1 FEE")
        named("exit", "--force", "--request-id", "leave")
        if CONTROL:
            stopped("exit", "--force")
        else:
            child = stopped.spawn("exit", "--force", "--wait")
            until(lambda: b"a ledger block" in child.stderr.readline(), "demand on its way")
            c.blocks(2)
            child.send_signal(signal.SIGINT), child.wait()
        c.blocks(35)
        if not named.held("exiting") or not stopped.held("exiting"):
            raise Broken("no note is parked")
        again = named.attempt(
            "exit", "--force", "--wait", "--request-id", "leave-2" if CONTROL else "leave"
        )
        check(
            again.code or again["finished"],
            "`exit --wait` under the first `exit`'s request id returns at once with status 0 and finished: false",
        )
        again = stopped.attempt("exit", "--force")
        c.blocks(5)
        check(
            again.code or on_ledger(stopped, "USDC") == 100,
            f"after an interrupted `exit --wait`, the next `exit` exits 0 and leaves {show(stopped.held('exiting'))} parked",
        )
        return "both notes were claimed"


main(scenario)
