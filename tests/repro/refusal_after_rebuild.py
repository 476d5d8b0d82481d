"""A resend that was refused for good must stay refused after `cluster rebuild`."""

from raw import *


def scenario():
    with fleet() as c:
        raw, sequencers = Raw(c), c.named("sequencer")
        until(lambda: c.status()["batches"]["final"], "final batch")
        c.kill("prover-0")
        until(lambda: not c.status()["accepting"], "refusal")
        action = raw.withdrawal()
        first = raw.send(action, resend=True)
        if first in ("receipt", "unknown"):
            raise Broken(f"the resend got {first}")
        c.start("prover-0")
        c.kill(*sequencers)
        if not CONTROL:
            c.wipe(*sequencers)
        c.start(*sequencers)
        c.rebuild("--yes")
        c.trading()
        second = [raw.send(action, resend) for resend in (True, False)]
        say(f"first {first}, then {second}")
        settled = "receipt" in second and within(60, raw.final_actions)
        check(
            not settled,
            f"an action whose resend was refused ({first}) got a receipt after the rebuild, and settled",
        )
        return "the refusal held"


main(scenario)
