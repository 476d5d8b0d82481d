"""A withdrawal loses its answer and settles, and the operator then dies for good. Reruns must say `done`, as the ledger shows it final."""

from books import *

CONTROL = sys.argv[1:] == ["control"]


def scenario():
    with cluster("1s", "--exchanges", 0, "--sequencers", 1, "--exit-delay", 60) as c:
        trader, shop = c.wallet("trader"), c.wallet("shop")
        trader("fund", 100, "USDC")
        c.settle(trader)
        # Each try pays its own amount, so a payment that shows late is not taken for the next try's.
        payment = lambda paid: ("withdraw", paid, "USDC", "--to", shop.account, "--request-id", "a")
        paid, tries = 25, {}
        if CONTROL:
            trader(*payment(paid))
        else:
            # Kills it between sending and saving the receipt. A try that dies too soon or too late is thrown away.
            for delay in range(200):
                paid = 25 + Decimal(delay) / 1000
                device = tries[paid] = trader.copy(f"try-{delay}")
                state = next(device.dir.glob("chain-*"))
                child, saves, last = device.spawn(*payment(paid)), 0, state.stat().st_ino
                while child.poll() is None and saves < 2:
                    if (now := state.stat().st_ino) != last:
                        saves, last = saves + 1, now
                time.sleep(delay * 0.0005)
                child.kill(), child.wait()
                if trader.held()["USDC"] < 100:
                    break
            paid = Decimal(trader.history("withdrawal")[0]["gave_amount"])
            trader = tries[paid]
        until(lambda: on_ledger(shop, "USDC") == paid, "payment", 60, 1)
        c.blocks(5)
        c.kill(*c.nodes("sequencer"))
        ledgers = c.nodes("ledger")
        left = bare(trader, "exit", "--wait", ledger=ledgers)
        rows = [
            (row["kind"], row["gave_amount"], row["status"])
            for row in rows_of(trader)
            if row["kind"] == "withdrawal"
        ]
        again = trader.attempt(*payment(paid))
        print(
            "frozen:",
            left["frozen"],
            "history:",
            rows,
            "unfinished:",
            trader("balance")["unfinished"],
        )
        check(
            again.code == 0,
            f"the withdrawal has been final for over 60 blocks and the rollup is frozen, and its rerun exits {again.code}: {again.message[:120]}",
        )
        return "the rerun said done"


main(scenario)
