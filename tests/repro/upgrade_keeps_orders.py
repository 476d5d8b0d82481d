"""A cluster of VEIL_OLD (0.6.0) has a resting order, a quote, a stop, a mandate, an offer and an invoice of that release. It rolls forward, back and forward, raises its level
and starts the seventh rules, while their owners' programs stay old. The orders must trade after every step, and all must be whole in the upgraded wallets and after a restore.
With `lone`, each group has one member. In the control every program is of this release."""

import clients_common
from clients_common import Quoter, mandate, order, take
from fleet import *

NEW = lib.VEIL
BEFORE = NEW if CONTROL else OLD
MEMBERS = 1 if "lone" in sys.argv[1:] else 3
BIT = Decimal("0.01")
SECOND = "BTC/USDC"


def roll(c, program):
    use(program)
    for name in random.sample(list(c.running), len(c.running)):
        c.stop(name)
        c.start(name)
        c.ready(*c.running)
    c.trading()
    if BEFORE != NEW and MEMBERS == 1:
        # To 0.6.0 the restart of a lone sequencer is a break. Nor does it vouch to a lone ledger that has restarted.
        c.operator("orders", "resume")


def restarted(daemon, wallet):
    daemon.child.terminate(), daemon.child.wait(60)
    return Daemon(wallet)


def scenario():
    use(BEFORE)
    with fleet(ledger=MEMBERS, sequencer=MEMBERS, exchange=MEMBERS) as c:
        funds = "10 ETH 10 BTC 10000 USDC 5 FEE"
        wallets = alice, bob, carol = c.funded(alice=funds, bob=funds, carol=funds)
        maker, taker = Daemon(alice), Daemon(bob)
        resting = order(maker, "sell", 1, 2000)["id"]
        stop = order(maker, "sell", 1, 900, market=SECOND, stop="1000")["id"]
        maker.quote(ask(3000, 1, market=SECOND))
        one = {"amount": "1", "asset": "ETH"}
        offer = maker.post("/offer", give=one, get={"amount": "7", "asset": "USDC"}, expires="1h")
        invoice = maker.post("/invoice", amount="5", asset="USDC")
        mandated, file = mandate(carol, "buy", 1, 1900)
        clients_common.VEIL = BEFORE
        bot = Quoter(c, file)
        bot.set(mandated, 1800, 1)
        steps = []

        def trade(step):
            say(step)
            steps.append(step)
            for side, price, market, what in (
                ("buy", 2000, "ETH/USDC", "order"),
                ("buy", 3000, SECOND, "quote"),
                ("sell", 1800, "ETH/USDC", "mandate"),
            ):
                fills = lambda: Decimal(take(taker, side, BIT, price, market)["filled"])
                check(within(15, fills) == BIT, f"the {what} does not trade {step}")
            check(not c.status()["suspended_orders"], f"orders are suspended {step}")

        trade("before")
        for step, program in ("forward", NEW), ("back", BEFORE), ("forward again", NEW):
            roll(c, program)
            trade(f"after rolling {step}")
        veil("cluster", "raise-formats", "--dir", c.dir, "--yes")
        trade("at the new level")
        old = maker.post("/withdraw", False, amount="3", asset="USDC", request_id="rent")
        say("the old daemon's withdrawal:", old.code, old.out)
        taker = restarted(taker, bob)
        trade("with a new taker")
        c.operator("upgrade")
        c.blocks(8)
        trade("under the seventh rules")

        maker = restarted(maker, alice)
        again = maker.post("/withdraw", False, amount="3", asset="USDC", request_id="rent")
        check(not again.code, f"the repeated withdrawal gave {again.message}")
        for id in resting, stop:
            row = maker.get(f"/orders/{id}").json
            check(row["status"] in ("open", "waiting"), f"the upgraded daemon has {row}")
        maker.quote(ask(3000, 1, market=SECOND))
        trade("with a new maker")
        taker.post("/accept", file=offer["file"])
        taker.post("/pay", file=invoice["file"])
        order(taker, "buy", 1, 950, market=SECOND)
        is_filled = lambda: maker.get(f"/orders/{stop}")["status"] == "filled"
        check(within(30, is_filled), "the stop does not fire")

        c.quiet(alice, bob, carol)
        for daemon in maker, taker:
            daemon.child.terminate(), daemon.child.wait(60)
        n = len(steps) * BIT
        gains = (
            {"ETH": -n - 1, "BTC": -n - 1, "USDC": 5000 * n + 7 + 5 + 950 - 3},
            {"ETH": 1, "BTC": n + 1, "USDC": -3200 * n - 7 - 5 - 950},
            {"ETH": n, "BTC": 0, "USDC": -1800 * n},
        )

        def compare(when, folder):
            for wallet, gain in zip(wallets, gains, strict=True):
                due = {it: (10000 if it == "USDC" else 10) + gain[it] for it in gain}
                held = folder(wallet).held()
                check(held == due, f"{when}, {wallet.dir.name} holds {show(held)}, not {show(due)}")

        compare("in its folder", lambda it: it)
        compare("from its phrase", lambda it: it.restored(f"{it.dir.name}-phrase"))
        c.audit()
        return "everything that 0.6.0 signed traded through each step"


main(scenario)
