"""The one gateway that an exchange lists was left out of `rotate-key unsealing`, and a later one works. No match can be sent, so `cluster status --check` must fail (M3)."""

from fleet import *


def scenario():
    with fleet(sequencer=1, exchange=1) as c:
        c.ready(*c.add(gateway=1))
        c.signal(signal.SIGSTOP, "gateway-0")
        c.operator("rotate-key", "unsealing", "--without", "gateway-0")
        c.signal(signal.SIGCONT, "gateway-0")
        until(lambda: c.nodes("gateway")[0]["waiting_for"], "word that it lacks the key")
        # So that the gateway's silence is forgotten.
        c.stop("exchange-0")
        c.start("exchange-0")
        c.ready("exchange-0")
        lacks = within(60, lambda: "gateway" in c.nodes("exchange")[0]["lacks"])
        status = veil("cluster", "status", "--check", "--dir", c.dir, must=False)
        check(lacks and status.code, "no order can trade, but `cluster status --check` exits 0")
        return "the status agrees with the exchange"


main(scenario)
