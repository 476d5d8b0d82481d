"""An order and a quote show sizes. They are traded down, and the exchange's leader dies while the order's wallet is closed.

The book and the feed must give the shown sizes throughout, and a fill that leaves some of an order must put nothing on the feed."""

from field_busy import *


def scenario():
    with cluster("2s", "--sequencers", 1) as c:
        funds = "100 ETH 100000 USDC 1 FEE"
        alice, bob, carol = c.funded(alice=funds, bob=funds, carol=funds)
        maker, taker, onlooker = Daemon(bob), Daemon(carol), c.wallet("onlooker")

        def expect(when, *wanted, market="ETH/USDC"):
            def sizes():
                book = onlooker("book", market, must=False)
                return not book.code and (book["bid_size"], book["ask_size"])

            check(within(20, lambda: sizes() == wanted), f"{when}, the sizes are {sizes()}")

        carol("sell", 1, "ETH/USDC", "--price", 2500)
        expect("with a hidden order", None, None)
        sale = alice("sell", 20, "ETH/USDC", "--price", 2000, "--show", 5)
        maker.quote(ask(1600, 10, side="buy", show="2.5"))
        expect("at first", "2.5", "5")
        expect("the other way round", "10000", "4000", market="USDC/ETH")
        listed = alice("orders")["orders"][0]["show"], maker.get("/quotes")["quotes"][0]["show"]
        check(listed == ("5", "2.5"), f"the owners' lists show {listed}")

        feed = Feed(taker, "markets=ETH/USDC")
        told = lambda: feed.of("prices")
        until(told, "prices on the feed")
        for side, amount, price in ("buy", 19, 2000), ("sell", 9, 1600):
            (traded,) = place_all(taker, [order(side, amount, price, ioc=True)])
            check(traded["filled"] == str(amount), f"only {traded['filled']} of {amount} traded")
        # This spends the sale's proceeds, so its wallet signs it anew.
        alice("buy", 1, "BTC/USDC", "--price", 130000)
        time.sleep(1)
        heard = [(it["bid_size"], it["ask_size"]) for it in told()]
        check(heard == [("2.5", "5")], f"while they traded, the feed had {heard}")

        c.kill(c.leader("exchange"))
        expect("after the leader died", "2.5", "5")
        alice("cancel", sale["id"])
        place_all(taker, [order("sell", 1, 1600, ioc=True)])
        expect("once one is cancelled and the other filled", None, None)

        terms = "ETH/USDC", "--limit", 2500, "--out", c.scratch / "grant", "--show", 3
        check(alice("mandate", "sell", 5, *terms)["show"] == "3", "the mandate has no size")
        expect("while the mandate has no price", None, None)
        for flags in (0,), (-1,), (3,), ("all",), ("1e99",), (1, "--ioc"):
            placed = alice("sell", 2, "ETH/USDC", "--price", 3000, "--show", *flags, must=False)
            check(placed.code and "show" in placed.message, f"--show {flags} gave {placed.message}")
        return "the sizes stayed as their makers chose"


main(scenario)
