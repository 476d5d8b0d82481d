"""The phone's `replace` has merged the old order's note, is refused, and puts the order back, which then fills. The laptop looked in between without the exchange. It must show that fill."""

from halfway import *

CONTROL = sys.argv[1:] == ["control"]  # The laptop does not look in between.
M = "ETH/USDC"


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        funds = "3000 USDC 20 FEE"
        *laptops, taker = c.funded(replacing=funds, cut_off=funds, taker="5 ETH 5 FEE")
        for laptop in laptops:
            name = laptop.dir.name
            old = steadily(laptop, "buy", 1, M, "--price", 1600, "--post-only")["id"]
            phone = laptop.restored(f"{name}-phone")
            half = Halfway(c, phone, "replace", old, "--price", 2500)
            if name == "replacing" and not CONTROL:
                print("laptop:", outcome(laptop, "replace", old, "--price", 1700).message)
            elif not CONTROL:
                c.pause(*c.nodes("exchange"))
                laptop("balance")
                c.resume()
            ask = steadily(taker, "sell", 1, M, "--price", 2400)["id"]
            print("phone:", half.finish().message)
            steadily(taker, "cancel", ask)
            if steadily(taker, "sell", 1, M, "--price", 1600, "--ioc")["filled"] != "1":
                raise Broken("the old order was not put back")
            for wallet in phone, laptop:
                listed = wallet("orders", "--all")
                shown = [(it["status"], it["filled"]) for it in listed["orders"] if it["id"] == old]
                named = [row["order"] for row in wallet.history("trade")]
                check(
                    (shown, named) == ([("filled", "1")], [old]),
                    f"{wallet.dir.name} lists it as {shown}, up to date {listed['up_to_date']}, and its trade's order is {named}",
                )
        return "both devices show the fill"


main(scenario)
