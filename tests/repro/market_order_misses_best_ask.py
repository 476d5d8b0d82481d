"""A cluster has two exchanges, and nobody names one. In each market, a market order must get the best ask of a command and a daemon, whichever exchange is that market's home."""

from patient import *

MARKETS = [f"T{n}/USDC" for n in range(4)]


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchanges", 2, "--exchange-members", 1) as c:
        funds = " ".join(f"5 {market.split('/')[0]}" for market in MARKETS) + " 5 FEE"
        dear, cheap, taker = c.funded(dear=funds, cheap=funds, taker="50000 USDC 5 FEE")
        bot = Daemon(cheap)
        homes = {market: c.operator("market", market)["home"] for market in MARKETS}
        if len(set(homes.values())) < 2:
            raise Broken("all the markets have one home")
        for market, home in homes.items():
            steadily(dear, "sell", 1, market, "--price", 2100)
            quoted(bot, ask(2000, name=market, market=market))
            bought = steadily(taker, "buy", 1, market, "--slippage", "0.5%")
            told = bought["average_price"], bought["exchange"]
            check(
                told == ("2000", home),
                f"in {market}, {home} asks 2000, and a market order says {told}",
            )
        return "each market order paid the best ask"


main(scenario)
