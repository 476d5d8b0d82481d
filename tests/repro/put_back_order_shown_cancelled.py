"""The phone signs the laptop's order anew, and it then fills. The laptop looked in between without the exchange. Both must show one order with all its fills. In the control the laptop does not look."""

from resigning import *

CONTROL = sys.argv[1:] == ["control"]


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        laptop, taker = c.funded(laptop="3000 USDC 20 FEE", taker="5 ETH 5 FEE")
        phone = laptop.restored("phone")
        order = resigned(laptop, taker, phone)
        if not CONTROL:
            c.pause(*c.nodes("exchange"))
            laptop("balance")
            c.resume()
        until(lambda: taker.attempt("book", M).json.get("bid"), "bid")
        if sell_into(taker, 1) != "0.75":
            raise Broken("the rest of the order did not trade")
        for wallet in phone, laptop:
            bids = [row for row in wallet("orders", "--all")["orders"] if row["side"] == "buy"]
            shown = [(row["id"], row["status"], row["filled"]) for row in bids]
            named = [row["order"] for row in wallet.history("trade")]
            check(
                shown == [(order, "filled", "1")], f"the {wallet.dir.name} lists {order} as {shown}"
            )
            check(named == [order] * 2, f"the {wallet.dir.name} gives its trades to {named}")
        return "both devices show the fills"


main(scenario)
