"""A daemon crashes, and is started on another exchange while the first is down. Once a new setting of its quote is done, the old one must never trade."""

from patient import *
from taking import best_ask, buy


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchanges", 2, "--exchange-members", 1) as c:
        maker, taker = c.funded(maker="10 ETH 5 FEE", taker="50000 USDC 5 FEE")
        exchanges = c.exchanges()
        venues = [("--exchange", node["name"]) for node in exchanges]
        bot = Daemon(maker, *venues[0])
        quoted(bot, ask(1900))
        c.pause(exchanges[0])
        bot.kill()
        maker("balance")
        quoted(Daemon(maker, *venues[1]), ask(2000))
        c.resume()
        best_ask(taker, *venues[0])
        sold = [buy(taker, 5, "--ioc", *venue)["filled"] for venue in venues]
        check(sold == ["0", "1"], f"the old and the new setting of one name sold {sold} ETH")
        return "only the new setting traded"


main(scenario)
