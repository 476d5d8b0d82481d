"""After `cluster rebuild`, /fills must become up_to_date again, or a bot that reconciles by the manual never quotes."""

from lib import *

CONTROL = sys.argv[1:] == ["control"]


def scenario():
    with cluster("2s") as c:
        mine, other = c.funded(mine="10 ETH 5 FEE", other="50000 USDC 5 FEE")
        mine("sell", 5, "ETH/USDC", "--price", 2000)
        other("buy", 1, "ETH/USDC", "--price", 2000, "--ioc")
        c.settle(mine, other)
        if not CONTROL:
            other("buy", "0.1", "ETH/USDC", "--price", 2000, "--ioc")
        sequencers = c.nodes("sequencer")
        c.kill(*sequencers)
        for node in sequencers:
            shutil.rmtree(c.dir / node["name"] / "data")
        c.start(*sequencers)
        time.sleep(5)
        veil("cluster", "rebuild", "--dir", c.dir, "--yes", timeout=200)
        c.accepting()
        mine("cancel", "--all")
        bot = Daemon(mine)
        bot.quote(ask(2000))
        other("buy", "0.7", "ETH/USDC", "--price", 2000, "--ioc")
        c.blocks(55)
        bot.kill()
        bot = Daemon(mine)
        within(20, lambda: bot.get("/fills")["up_to_date"])
        record, balance = bot.get("/fills"), bot.get("/balance")
        print(
            [f["base"]["amount"] for f in record["fills"]],
            show(amounts(balance["balances"])),
            balance["up_to_date"],
            repr(bot.log.read_text()),
        )
        check(
            record["up_to_date"],
            "55 blocks after the rebuild, past every deadline and after a restart, /fills is still not up_to_date",
        )
        return "/fills is up_to_date"


main(scenario)
