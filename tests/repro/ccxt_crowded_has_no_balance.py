"""A CCXT bot with over 1,024 open orders cannot read its balance while an exchange that it does not use is down.

`control` leaves that exchange running.
"""

from clients_common import *

use_client()
import ccxt
from veilmarket.ccxt import veilmarket


def scenario():
    with cluster("1s", *SMALL, "--exchanges", 2) as c:
        maker = Daemon(*c.funded(maker="9000 ETH 100 FEE"))
        bot = veilmarket(config(maker))
        bot.load_markets()
        for batch in range(26):
            maker.quote(*(ask(2000 + it, name=f"{batch}-{it}") for it in range(40)))
        CONTROL or c.kill(c.exchanges()[1])
        time.sleep(4)
        for call in bot.fetch_balance, bot.fetch_my_trades:
            try:
                call()
            except ccxt.BaseError as error:
                check(False, f"a read raised {error!r}")
        return "every read was answered"


main(scenario)
