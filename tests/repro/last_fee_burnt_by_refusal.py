"""A wallet has the FEE for exactly one action, and withdraws through its API, which always takes a request id.
It must be paid, as in 0.5.0, or at least keep the fee with which a plain `withdraw` can pay it."""

from books import *

CONTROL = sys.argv[1:] == ["control"]  # Only the plain command is given.


def scenario():
    with cluster("500ms", "--exchanges", 0, "--sequencers", 1) as c:
        (bob,) = c.funded(bob="100 USDC 1 FEE")
        bob("withdraw", 1, "USDC")
        fee = 1 - bob.held(fee=True)["FEE"]
        (alice,) = c.funded(alice=f"100 USDC {fee} FEE")
        print("one action costs", fee)
        first = None
        if not CONTROL:
            daemon = Daemon(alice)
            first = daemon.post("/withdraw", must=False, amount="100", asset="USDC")
            daemon.kill()
            if not first.code:
                return "the call was paid"
        left = alice.held(fee=True)
        plain = alice.attempt("withdraw", 100, "USDC")
        check(
            not plain.code,
            f"the call was {first and first.kind} ({first and first.message}) and left {show(left)}; a plain withdraw is then {plain.kind}",
        )
        return "the plain withdrawal was paid"


main(scenario)
