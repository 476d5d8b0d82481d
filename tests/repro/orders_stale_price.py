"""`veil wallet orders` must show a quote at the price at which it stands."""

from lib import *

CONTROL = sys.argv[1:] == ["control"]


def scenario():
    with cluster() as c:
        maker, taker = c.funded(maker="10 ETH 5 FEE", taker="50000 USDC 5 FEE")
        bot = Daemon(maker)
        bot.quote(ask(2100, limit="1900"))
        if not CONTROL:
            maker("orders")
        order = bot.quote(ask(1950, limit="1900"))["results"][0]["id"]
        c.blocks(3)
        book, listed, served = (
            taker("book", "ETH/USDC")["ask"],
            maker("orders"),
            bot.get(f"/orders/{order}"),
        )
        for row in listed["orders"]:
            check(
                row["price"] == book,
                f"the quote stands at {book}, but `orders` says {row['price']} and up_to_date {listed['up_to_date']}",
            )
        check(served["price"] == book, f"GET /orders/ID says {served['price']}")
        moved = maker.attempt("replace", order, "--amount", "0.25")
        check(
            moved.code or moved["price"] == book,
            f"`replace --amount` alone moved it from {book} to {moved.json.get('price')}",
        )
        return "the listing followed the quote's price"


main(scenario)
