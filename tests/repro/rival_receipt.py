"""Two different short-leg spends of one note that share a salt both get a receipt, though only one can settle."""

from lib import *
from own_client import (
    U64,
    VERSION,
    Fill,
    Owner,
    Terms,
    answers,
    connect,
    deposit,
    is_live,
    leg,
    packed,
    promised,
    uint,
)

CONTROL = "control" in sys.argv


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        chain, ledger, gateway = connect(c)
        # Without the trigger, the same two spends are long legs.
        owner = Owner(os.urandom(32), chain, is_schnorr=not CONTROL)
        (note,) = deposit(ledger, owner, [(0, 1000), (1, 500), (1, 700)], 1)
        until(lambda: is_live(gateway, note), "deposit")
        paid, salt, spends = uint(1, 16) + uint(100, 64) + owner.account, os.urandom(8), []
        for slot in (1, 2):
            terms = Terms(slot, 1, 0, 0, 100, 0, 0, 0, U64, 8, 10_000)
            encoded, successor = leg(owner, note, terms, Fill(100, 0, 8), paid=paid, salt=salt)
            spends.append((VERSION + b"\x01" + encoded + paid, packed(successor.commitment())))
        ((_first, _),) = until(
            lambda: [it for it in answers(gateway, [spends[0][0]]) if it[0] == "receipt"],
            "first receipt",
            30,
            1,
        )
        ((second, body),) = answers(gateway, [spends[1][0]])
        check(
            second != "receipt",
            "a second, different spend of the note got a receipt too, which promises "
            + (
                "its successor"
                if second == "receipt" and promised(body)[1] == [spends[1][1]]
                else "the first one's successor and not its own"
            ),
        )
    return f"the rival spend was {second}"


main(scenario)
