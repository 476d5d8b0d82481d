"""The sequencers are backed up. A resend is then refused for good, and the sequencers go back to the backups, which lack no batch. The same resend must stay refused.

The control restarts them on their own disks."""

from raw import *


def scenario():
    with fleet() as c:
        raw, sequencers = Raw(c), c.named("sequencer")
        until(lambda: c.status()["batches"]["final"], "final batch")
        for name in sequencers:
            c.back_up(name)
        c.kill("prover-0")
        until(lambda: "prover" in (c.status()["refusing"] or ""), "refusal")
        action = raw.withdrawal()
        first = raw.send(action, resend=True)
        if first in ("receipt", "unknown"):
            raise Broken(f"the resend got {first}")
        c.start("prover-0")
        c.kill(*sequencers)
        for name in () if CONTROL else sequencers:
            c.restore(name)
        c.start(*sequencers)
        c.trading()
        second = until(lambda: (it := raw.send(action, resend=True)) != "unknown" and it, "answer")
        say(f"first {first}, then {second}")
        check(
            not (second == "receipt" and within(90, raw.final_actions)),
            f"an action whose resend was refused ({first}) got a receipt after the restore, and settled",
        )
        return "the refusal held"


main(scenario)
