"""The operator has set the date back. Later all machines are lost, and the site is restored from a ledger's disk that lacks no block.

A daemon that ran throughout must place orders again. In the control the date was never wrong.
"""

from faulty import Clock, forget_time
from fleet import *
from orders_market import brief, place


def set_date_back(c):
    clock, replicas = Clock(c), ("ledger-0", "sequencer-0")
    forget = lambda: forget_time(c, c.scratch / "hosts")
    c.cut_power(*replicas)
    forget()
    clock.set(3600)
    ENV.update(clock.env)
    c.start(*replicas)
    for name in clock.env:
        del ENV[name]
    c.trading()
    clock.set(0)
    forget()
    time.sleep(1.5)
    if not c.operator("orders", "set-date-back")["set_back_seconds"]:
        raise Broken("the date has not gone back")


def scenario():
    with fleet(sequencer=1, exchange=1) as c:
        (wallet,) = c.funded(trader="50 ETH 5 FEE")
        CONTROL or set_date_back(c)
        daemon = Daemon(wallet)
        until(lambda: not place(daemon, "sell", 1, 2000, must=False).code, "order")
        c.quiet(wallet)

        names = list(c.running)
        c.cut_power(*names)
        (c.home("ledger-0") / "data").rename(c.scratch / "backup-ledger-0")
        shutil.rmtree(c.scratch / "hosts")
        for name in names:
            shutil.copytree(c.dir / name, c.home(name))
        (c.scratch / "backup-ledger-0").rename(c.home("ledger-0") / "data")
        c.start(*names)
        until(lambda: c.rebuild("--yes").json.get("rebuilt"), "rebuild", 120, 1)
        c.trading()
        placed = place(daemon, "sell", 1, 2100, must=False)
        check(placed.json.get("status") == "open", f"the daemon's next order is {brief(placed)}")
    return "the daemon places orders again"


main(scenario)
