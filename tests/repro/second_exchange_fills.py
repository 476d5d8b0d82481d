"""The record of fills must hold another device's fills on any exchange of the cluster."""

from lib import *

CONTROL = sys.argv[1:] == ["control"]


def scenario():
    with cluster("1s", "--exchanges", 2, "--exchange-members", 1) as c:
        mine, other = c.funded(mine="50000 USDC 5 FEE", other="10 ETH 5 FEE")
        names = [node["name"] for node in c.exchanges()]
        venue = ("--exchange", names[0 if CONTROL else 1])
        phone, daemon = mine.restored("phone"), Daemon(mine)
        feed = Feed(daemon)
        other("sell", 5, "ETH/USDC", "--price", 2000, *venue)
        for _ in range(3):
            if phone("buy", 1, "ETH/USDC", "--price", 2000, "--ioc", *venue)["filled"] != "1":
                raise Broken("an order did not fill")
        c.settle(mine)
        c.blocks(3)
        for when in ("at once", "after a restart"):
            within(10, lambda: daemon.get("/fills")["last"] == 3)
            record, held = daemon.get("/fills"), amounts(daemon.get("/balance")["balances"])
            print(
                when,
                names,
                "| fills:",
                record["last"],
                "| up_to_date:",
                record["up_to_date"],
                "| feed:",
                len(feed.of("fill")),
                "|",
                show(held),
            )
            check(
                record["last"] == 3 or not record["up_to_date"],
                f"{when}, /balance has {held.get('ETH')} ETH from 3 final fills, but /fills has {record['last']} and is up_to_date",
            )
            daemon.kill()
            daemon = Daemon(mine)
        return "all 3 fills are in the record"


main(scenario)
