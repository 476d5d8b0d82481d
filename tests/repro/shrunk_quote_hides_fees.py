"""One call shrinks a quote that sells FEE, and sets another with what that frees. Both must stand.
In the control they are two calls."""

from fleet import *


def level(name, amount):
    return ask(20, amount, name=name, market="FEE/USDC")


def scenario():
    with fleet(block_time="2s", sequencer=1, exchange=1) as c:
        (maker,) = map(Daemon, c.funded(maker="600 FEE 100 USDC"))
        maker.quote(level("near", 550))
        time.sleep(1.5)
        changes = [level("near", 10), level("far", 300)]
        if CONTROL:
            maker.quote(changes.pop(0))
        answer = maker.quote(*changes, must=False)
        free = amounts(maker.get("/balance")["available"], fee=True)["FEE"]
        check(
            not answer.refusals,
            f"with {free:.0f} FEE available, a quote of 300 FEE is refused: {answer.refusals}",
        )
        return "the funds that a smaller amount freed could be quoted at once"


main(scenario)
