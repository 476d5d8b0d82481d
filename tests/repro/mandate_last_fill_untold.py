"""`quote` prints a line whenever a quote trades, with what it has traded in all. The bot's connection breaks for two seconds, and its mandate of 1 ETH is bought whole meanwhile. It must not go on saying that nothing has traded. In the control the connection holds."""

from clients_common import *


def scenario():
    with cluster("1s", "--sequencers", 1) as c, Cable() as cable:
        owner, taker = c.funded(owner="20 ETH 5 FEE", taker="90000 USDC 5 FEE")
        taker = Daemon(taker)
        take(taker, "buy", 1, 1000)
        id, file = mandate(owner, "sell", 1, 1950)
        with cable.plugged():
            bot = Quoter(c, file)
        bot.set(id, 2000, 1)
        if not CONTROL:
            cable.nft(
                f"add rule inet cable{cable.group} in meta l4proto tcp ct mark {cable.group} tcp flags & rst == 0 reject with tcp reset"
            )
        with cable.cut(False):
            time.sleep(1.2)
            if take(taker, "buy", 1, 2000)["filled"] != "1":
                raise Broken("the mandate did not sell")
            time.sleep(0.8)
        time.sleep(10)
        bot.set(id, 2000, 1)
        print(*bot.heard, sep="\n")
        last = bot.heard[-1]
        check(
            last["filled"] in ("1", None),
            f"the mandate sold 1 ETH, and `quote` says that it has traded {last['filled']} in all ({last['reason']})",
        )
        return "the fill was told"


main(scenario)
