"""A page of `fetch_my_trades` never splits a millisecond, so a bot goes on from its last `timestamp` plus one. A maker's bots poll in that way while bursts of takers fill its order. Each must get every trade. In the control they poll only between the bursts."""

from contextlib import ExitStack, suppress

from clients_common import *

use_client()
import ccxt
from veilmarket.ccxt import veilmarket


class Bot:
    def __init__(self, daemon):
        self.exchange, self.trades = veilmarket(config(daemon)), []

    def poll(self):
        since = self.trades[-1]["timestamp"] + 1 if self.trades else 1
        with suppress(ccxt.ExchangeNotAvailable):
            self.trades += self.exchange.fetch_my_trades(MARKET, since)
            return True


def scenario():
    with cluster("5s", *SMALL) as c:
        maker, taker = map(Daemon, c.funded(maker="900 ETH 5 FEE", taker="2000000 USDC 500 FEE"))
        order(maker, "sell", 900, 2000, post_only=True)
        terms = {"market": MARKET, "side": "buy", "amount": "0.01", "price": "2000", "ioc": True}
        bots = [Bot(maker) for _ in range(4)]
        for _ in range(20):
            with ExitStack() as polling:
                for bot in [] if CONTROL else bots:
                    polling.enter_context(meanwhile(bot.poll, 0))
                for _ in range(25):
                    calls = [{"place": terms | {"request_id": uuid.uuid4().hex}} for _ in range(16)]
                    taker.call("POST", "/batch", {"calls": calls})
            time.sleep(0.5)
            for bot in bots:
                until(bot.poll, "last page")
            last = maker.get("/fills?limit=0")["last"]
            got = min(len(bot.trades) for bot in bots)
            if not check(got == last, f"a bot got {got} of its {last} trades, and no error"):
                break
        return f"each bot got all {last} trades"


main(scenario)
