"""Trades of a token with 18 decimals must be reported at the price that was paid."""

from fractions import Fraction

from lib import *

DECIMALS = 8 if "control" in sys.argv else 18


def scenario():
    with cluster("1s", "--tokens", f"USDC:6,WETH:{DECIMALS},STETH:{DECIMALS}") as c:
        seller, buyer = c.funded(seller="18 WETH 5 STETH 5 FEE", buyer="100000 USDC 5 WETH 5 FEE")
        bot = Daemon(seller)

        def judge(where, shown, base, quote):
            true = Fraction(quote) / Fraction(base)
            print(f"{where}: {base} for {quote} is {float(true):.6f}, shown as {shown}")
            check(
                abs(Fraction(shown) / true - 1) < 1e-6,
                f"{where} shows {float(shown):.6g} for a trade at {float(true):.6g}",
            )

        for market, amount, price in (
            ("STETH/WETH", "1.234567890123456789", "0.9987"),
            ("WETH/USDC", "17.123456789012345679", "3500"),
        ):
            amount = amount[: amount.index(".") + 1 + DECIMALS]
            bot.post("/orders", market=market, side="sell", amount=amount, price=price)
            order = buyer("buy", amount, market, "--slippage", "1%")
            judge(f"`buy` in {market}", order["average_price"], order["filled"], order["value"])
        until(lambda: len(bot.get("/fills")["fills"]) >= 2, "fills")
        for fill in bot.get("/fills")["fills"]:
            judge(
                f"/fills in {fill['market']}",
                fill["price"],
                fill["base"]["amount"],
                fill["quote"]["amount"],
            )
        for row in buyer.history("trade"):
            # A history writes each market the usual way round, so a purchase may show as a sale.
            got, gave = row["got_amount"], row["gave_amount"]
            base, quote = (got, gave) if row["side"] == "buy" else (gave, got)
            asset = row["got_asset" if row["side"] == "buy" else "gave_asset"]
            check(row["market"].startswith(asset + "/"), f"a row has the wrong side: {row}")
            judge(f"`history` in {row['market']}", row["price"], base, quote)
        return "every price is the ratio of its trade's amounts"


main(scenario)
