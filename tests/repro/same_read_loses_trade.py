"""A CCXT program asks twice for its trades since one time. The second answer lacks the trade that the first had.

The trade was made after that time, on another device while the daemon was down, so its time is approximate.
With `control`, the daemon runs throughout."""

from clients_common import *

use_client()

from veilmarket.ccxt import veilmarket


def scenario():
    with cluster("1s", *SMALL) as c:
        alice, bob = c.funded(alice="10 ETH 1 FEE", bob="10000 USDC 1 FEE")
        laptop, daemon = alice.restored("laptop"), CONTROL and Daemon(alice)
        # Its move opens the batch that the trade will be in.
        bob("buy", 5, MARKET, "--price", 1900)
        since = int(time.time() * 1000)
        laptop("sell", 2, MARKET, "--price", 1900, "--ioc")
        bot = veilmarket(config(daemon or Daemon(alice)))

        first, second = (bot.fetch_my_trades(MARKET, since) for _ in range(2))
        if len(first) != 1 or not (CONTROL or first[0]["timestamp"] < since):
            raise Broken(f"the first call gave no trade with an early time: {first}")
        check(
            len(second) == 1,
            f"fetch_my_trades with the same `since` gave 1 trade and then {len(second)}, "
            "although the trade was made after that time",
        )
        return "both calls gave the trade"


main(scenario)
