"""Beside crowds of `FindSpends` and `Lookup` calls for final trades, a quiet wallet must still restore its funds and get its receipts."""

from contextlib import ExitStack

from raw import *

CROWDS = {"FindSpends": 48, "Lookup": 64}


def scenario():
    with fleet() as c:
        owner, (quiet,) = Raw(c), c.funded(quiet="100 USDC 1 FEE")
        quiet("withdraw", 5, "USDC")
        if not all(within(60, lambda: owner.withdraw(note), 1) for note in (0, 1)):
            raise Broken("a withdrawal got no receipt")
        until(lambda: owner.final_actions() >= 3, "final withdrawals", 120)
        c.quiet(quiet), c.blocks(5)
        spent = b"".join(client.field(1, note.keys.nullifier) for note in owner.notes) * 16
        requests = {
            "FindSpends": spent + client.field(2, c.status()["batches"]["final"]),
            "Lookup": spent,
        }

        for method, callers in CROWDS.items():

            def ask():
                try:
                    return bool(owner.gateway.call(method, requests[method]))
                except client.grpc.RpcError:
                    return False

            with ExitStack() as stack:
                crowd = [stack.enter_context(meanwhile(ask, 0.5)) for _ in range(callers)]
                until(lambda: all(any(answers) for answers in crowd), f"answers to {method}")
                twin = quiet.restored(f"beside-{method}")
                held, rows = twin.held(), twin.history("withdrawal")
            check(held == {"USDC": 95}, f"beside {method} a restore shows {show(held)}")
            check(
                [bool(row["receipt"]) for row in rows] == [True],
                f"beside {method} the history has {rows}",
            )
        return "the quiet wallet got its funds and its receipt beside both crowds"


main(scenario)
