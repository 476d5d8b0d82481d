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

        # An empty disk stands for a busy exchange, which forgets a fill within minutes.
        (exchange,) = c.nodes("exchange")
        veil("cluster", "stop", "--dir", c.dir, exchange["name"])
        if not CONTROL:
            shutil.rmtree(c.dir / exchange["name"] / "data")
        c.start(exchange)
        until(lambda: other.attempt("book", "ETH/USDC").code == 0, "exchange")
        bot = Daemon(mine)
        within(10, lambda: bot.get("/fills")["last"] == 1)
        check(bot.get("/fills")["last"] == 1, "the fill is not in the record")
        return "the fill is in the record"


main(scenario)
