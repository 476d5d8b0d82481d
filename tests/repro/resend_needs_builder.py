"""With the sequencers, gateways and ledger all up and the builder down, a resend of a final action must get its receipt (R3, R4)."""

from fleet import *
from raw import Raw


def scenario():
    with fleet(builder=1) as c:
        raw = Raw(c)
        action = raw.withdrawal()
        if (first := raw.send(action)) != "receipt":
            raise Broken(f"the first copy got {first}")
        c.quiet(), until(lambda: raw.final_actions() == 1, "finality"), c.blocks(5)
        c.kill("prover-0" if CONTROL else "builder-0")
        time.sleep(4)
        answers = [
            (raw.send(action, resend=True), raw.look_up(), time.sleep(1))[:2] for _ in range(5)
        ]
        check(
            set(answers) == {("receipt", "spent")},
            f"with no builder, resends and look-ups of a final action got {sorted(set(answers))}",
        )
        return "the resend got its receipt"


main(scenario)
