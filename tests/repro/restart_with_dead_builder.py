"""With one of two builders down, restarting the sequencers one at a time must cause no outage (O3, S3, R12).

The control leaves both builders up. With the argument `removed`, the builder has been retired with `cluster remove`.
"""

from raw import *

BLOCK = int(os.environ.get("BLOCK_SECONDS", 4))


def scenario():
    with fleet(builder=2, block_time=f"{BLOCK}s") as c:
        owner = Raw(c)
        height = lambda: c.ledger("status")["height"]
        if "removed" in sys.argv:
            veil("cluster", "remove", "--dir", c.dir, "builder-1")
        if not CONTROL:
            c.kill("builder-1")
        until(
            lambda: c.http(c.leader("sequencer")["name"], "/metrics")[1].count(
                f"\nveil_builders {1 + CONTROL}"
            ),
            "count of builders",
        )
        c.trading()
        until(owner.withdraw, "first receipt")
        leader = c.leader("sequencer")["name"]
        # With the default 12 s, one block is time enough for all three restarts.
        c.blocks(1)
        began = height()
        for name in sorted(c.named("sequencer"), key=lambda name: name == leader):
            c.stop(name), c.start(name), c.ready(name)
        ended, causes = height(), []
        last = ended + int(os.environ.get("BLOCKS", 6))

        def is_over():
            status = c.status()
            if (cause := (status["refusing"] or "").split(";")[0]) not in causes[-1:]:
                causes.append(cause), say(height() - ended, "blocks on:", cause or "accepting")
            return status["accepting"] or height() >= last

        until(is_over, "end", 60 * BLOCK, 0.5)
        say("the restarts took", ended - began, "blocks")
        answer = owner.send(action := owner.withdrawal(1))
        while answer == "unknown" and height() < last:
            answer = owner.send(action, resend=True)
        check(
            answer == "receipt",
            f"{height() - ended} blocks after an orderly restart a trade is {answer}, though a builder works: {causes}",
        )
        return f"a trade got its receipt {height() - ended} blocks after the restart"


main(scenario)
