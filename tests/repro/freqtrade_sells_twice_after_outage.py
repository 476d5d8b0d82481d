"""Freqtrade holds about 0.05 ETH, beside 1 ETH of its owner's. It is down while a power cut suspends its stop and the bid falls
through that. Back up, it places the stop again, which sells at once. Its strategy wants out too, so it sells the same amount
again, from its owner's coins, and books one sale. With `control` the sequencers are only killed, which suspends nothing."""

from freqtrading import *


def scenario():
    with cluster("1s", "--exchange-members", 1) as c:
        maker, alice = c.funded(maker="10 ETH 50000 USDC 5 FEE", alice="1 ETH 1000 USDC 5 FEE")
        market, daemon = Daemon(maker), Daemon(alice, "--trade-only")
        order(market, "sell", 5, 2010), order(market, "buy", 5, 1990)
        await_candle(daemon)
        bot = Bot(c, daemon).start()
        until(bot.stop, "stop", 120, 1)
        bot.wish()
        bot.child.terminate()
        bot.child.wait(60)

        sequencers = c.nodes("sequencer")
        (c.kill if CONTROL else c.cut_power)(*sequencers)
        c.start(*sequencers)
        c.accepting()
        until(lambda: not market.post("/cancel", False, all=True).code, "cancel")
        # The stop is at 1909.5, and sells down to 1890.41.
        order(market, "sell", 5, 1920), order(market, "buy", 5, 1900)
        bot.wish("leave")
        bot.start()
        until(lambda: not bot.trades()[0]["is_open"], "closed trade", 90, 1)
        time.sleep(6)
        held = amounts(daemon.get("/balance")["balances"])["ETH"]
        fills = [f"{it['side']} {it['base']['amount']}" for it in daemon.get("/fills")["fills"]]
        orders = [(it["ft_order_side"], it["status"], it["filled"]) for it in bot.orders()]
        check(
            held >= 1,
            f"of its owner's 1 ETH, {held} is left; the wallet's fills are {fills}, and freqtrade's orders {orders}; "
            f"it said {[it[:120] for it in bot.complaints()[-2:]]}",
        )
        return "freqtrade sold only what it had bought"


main(scenario)
