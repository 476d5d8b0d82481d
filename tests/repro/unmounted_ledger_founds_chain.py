"""Every ledger replica starts before its disk is mounted. None may begin the chain again, and all must go on once the disks are back. A lone replica is tried too, and there the operator then gives the chain up with `trust-disk`. In the control the disks are mounted in time."""

from fleet import *


def waits(c):
    return [node["waiting_for"] or "" for node in c.nodes("ledger")]


def start_empty(c, ledgers):
    c.start(*ledgers)
    are_waiting = lambda: all("every member is empty" in need for need in waits(c))
    until(lambda: are_waiting() or c.status()["height"], "a verdict on the empty disks")
    return check(are_waiting(), f"{len(ledgers)} empty replicas began the chain again")


def play(size):
    with fleet(ledger=size, sequencer=1) as c:
        (alice,) = c.funded(alice="100 USDC 1 FEE")
        ledgers = c.named("ledger")
        c.cut_power(*c.running)
        if not CONTROL:
            for name in ledgers:
                (c.home(name) / "data").rename(c.scratch / f"backup-{name}")
            start_empty(c, ledgers)
            c.kill(*ledgers)
            for name in ledgers:
                c.restore(name)
        c.start(*c.running)
        c.trading()
        held = alice.restored("twin").held()
        check(held == {"USDC": 100}, f"of 100 final USDC, {show(held)} is left")
        if size == 1 and not CONTROL:
            c.kill(*c.running)
            c.wipe(*ledgers)
            start_empty(c, ledgers)
            veil("cluster", "trust-disk", "--dir", c.dir, "ledger-0", "--yes", must=False)
            until(lambda: c.status()["height"], "a new chain, on the operator's order")


def scenario():
    play(3)
    play(1)
    return "only the operator founds the chain again"


main(scenario)
