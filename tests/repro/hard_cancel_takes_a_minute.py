"""A maker sets 4,096 quotes, which is the documented limit, and runs `cancel --all --hard`. That must be done within its call's deadline, and end them all. In the control it has 512."""

from patient import *
from taking import best_ask

QUOTES = 512 if sys.argv[1:] == ["control"] else 4096


def scenario():
    with cluster("4s", "--sequencers", 1, "--exchange-members", 1) as c:
        (maker,) = c.funded(maker="1000 ETH 500 FEE")
        bot = Daemon(maker)
        for first in range(0, QUOTES, 64):
            quoted(
                bot,
                *(ask(2000 + n, "0.01", f"q{n}", expires="40m") for n in range(first, first + 64)),
            )
        c.accepting()
        # Each move so far has paid one fee, and added at most one note to the two deposits.
        paid = 500 - Decimal(maker.held(fee=True)["FEE"])
        notes = 2 + int(paid / Decimal(c.operator("status")["fee"]))
        check(notes <= QUOTES * 1.1, f"{QUOTES} quotes took {notes} notes")
        done = maker.attempt("cancel", "--all", "--hard")
        if check(not done.code, f"the cancel is {done.kind}: {done.message}"):
            ended, moves = len(done["ended_orders"]), len(done["moves"])
            check(ended == QUOTES, f"it ended {ended} of {QUOTES} quotes")
            # A move spends one or two notes.
            check(QUOTES / 2 <= moves <= notes, f"it made {moves} moves for {notes} notes")
        check(not best_ask(maker), "a quote stands")
        return "one call ended every quote, and spent its note"


main(scenario)
