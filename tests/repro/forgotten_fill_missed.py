"""Another device's fill must reach the record, even if the exchange forgets it while the daemon is down."""

from lib import *

CONTROL = sys.argv[1:] == ["control"]


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        mine, other = c.funded(mine="50000 USDC 5 FEE", other="10 ETH 5 FEE")
        Daemon(mine).kill()
        other("sell", 1, "ETH/USDC", "--price", 2000)
        if mine.restored("phone")("buy", 1, "ETH/USDC", "--price", 2000, "--ioc")["filled"] != "1":
            raise Broken("the order did not fill")

        (exchange,) = c.nodes("exchange")
        if not CONTROL:
            c.kill(exchange)
            c.start(exchange)
        until(lambda: other.attempt("book", "ETH/USDC").code == 0, "exchange")
        bot = Daemon(mine)
        within(10, lambda: bot.get("/fills")["last"] == 1)
        check(bot.get("/fills")["last"] == 1, "the fill is not in the record")
        return "the fill is in the record"


main(scenario)
