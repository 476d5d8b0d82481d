"""A bot asks for its balance each second while the gateway hangs. It sends a market order that may last 2 s and slip 0.5%, and the price later falls by a sixth. The order must not trade at that price, also if it reaches the exchange only then. In the control the gateway runs."""

from losing import *
from patient import *

CONTROL = sys.argv[1:] == ["control"]
SALE = {"market": "ETH/USDC", "side": "sell", "amount": "1", "slippage": "0.5%", "expires": "2s"}


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        seller, maker = c.funded(seller="4 ETH 5 FEE", maker="900000 USDC 5 FEE")
        link = Lossy(c)
        bot, maker = Daemon(seller, *link.flags), Daemon(maker)
        bid = lambda price: quoted(maker, ask(price, 1, "bid", side="buy", limit="6000"))

        def poll():
            call = bot.send("GET", "/balance")
            time.sleep(1)
            call.close()

        # A held order must not trade even if the price has stayed.
        for is_held, later_price in (False, 5000), (True, 5000), (True, 6000):
            bid(6000)
            until(lambda: bot.get("/book?market=ETH/USDC", False).json.get("bid") == "6000", "bid")
            link.held, link.is_holding, before = [], is_held, bot.get("/fills")["last"]
            CONTROL or c.pause(*c.nodes("gateway"))
            with meanwhile(poll, 0):
                time.sleep(4)
                call = bot.send("POST", "/orders", SALE | {"request_id": uuid.uuid4().hex})
                time.sleep(7)
                call.close()
                bid(later_price)
            c.resume()
            if is_held and not link.held:
                raise Broken("the order was not sent")
            link.deliver()
            fills = lambda: bot.get(f"/fills?after={before}")["fills"]
            late = within(
                8, lambda: [fill["price"] for fill in fills() if is_held or fill["price"] != "6000"]
            )
            check(
                not late,
                f"an order for 2 s and 0.5% from a bid of 6000 sold over 7 s later, at {late}",
            )
        return "no order traded late"


main(scenario)
