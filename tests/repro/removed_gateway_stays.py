"""A gateway is removed after a `rotate-key authority` that failed on another node: it must be cut off."""

from raw import *


def scenario():
    with fleet(gateway=3) as c:
        raw = Raw(c)
        c.stop("gateway-2")
        if not CONTROL:
            say("rotation:", c.operator("rotate-key", "authority", must=False).message[:60])
        c.start("gateway-2")
        veil("cluster", "remove", "gateway-0", "--dir", c.dir)
        time.sleep(20)
        answer = raw.send(raw.withdrawal())
        say(
            "20 s after its removal, gateway-0 answers",
            answer,
            "and its /ready is",
            c.http("gateway-0", "/ready")[0],
        )
        check(
            answer != "receipt",
            "the sequencers still take actions from the removed gateway, and give it receipts",
        )
        return "the removed gateway was cut off"


main(scenario)
