"""Two of three replicas are lost for good. Empty ones are started, and the survivor is restarted, as docs/recovery.md says. `trust-disk` must then take the order, and trading must go on. It is played on the sequencers with both empty members, and on the ledger with one.

The control kills the survivor in place of stopping it."""

from fleet import *


def repair(c, role, empty):
    *lost, survivor = c.named(role)
    c.cut_power(*lost)
    c.wipe(*lost)
    c.start(*lost[:empty])
    for name in lost[:empty]:
        until(lambda: "members [" in c.http(name, "/ready")[1], f"{name} waiting")
    c.kill(survivor) if CONTROL else c.stop(survivor)
    c.start(survivor)
    has_surveyed = lambda code, text: code and "waiting" in text and "first answers" not in text
    until(lambda: has_surveyed(*c.http(survivor, "/ready")), f"{survivor} waiting")
    order = veil("cluster", "trust-disk", "--dir", c.dir, survivor, "--yes", must=False)
    check(not order.code, f"{survivor} was restarted, and refused: {order.message[-110:]}")
    if not order.code:
        c.ready(survivor, *lost[:empty])
        c.trading()
    return not order.code


def scenario():
    with fleet(ledger=3) as c:
        repair(c, "sequencer", 2) and repair(c, "ledger", 1)
        return "each survivor was trusted after one restart"


main(scenario)
