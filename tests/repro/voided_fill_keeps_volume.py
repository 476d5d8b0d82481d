"""A token buys its whole volume, and a rebuild gives that fill up. The order has then ended unfilled, so it must stop counting.
In the control the fill settles before the disk is lost, and goes on counting."""

from fleet import *


def rebuild(c, *wallets):
    if CONTROL:
        c.blocks(12)
        c.quiet(*wallets)
    c.cut_power("sequencer-0")
    c.wipe("sequencer-0")
    c.start("sequencer-0")
    until(lambda: c.rebuild("--yes").json.get("rebuilt"), "rebuild", 120, 1)
    c.trading()


def require_fate(c, receipt):
    status = veil("receipt", "--cluster", c.dir, receipt)["status"]
    if status not in (SETTLED if CONTROL else ["broken"]):
        raise Broken(f"the receipt is {status}")


def scenario():
    with fleet(block_time="2s", sequencer=1, exchange=1) as c:
        maker, alice = c.funded(maker="100 ETH 5 FEE", alice="9000 USDC 5 FEE")
        bot = Daemon(alice)
        bot.token = alice("token", "add", "bot", "--market", "ETH/USDC,max-buy=200,volume=5")[
            "token"
        ]
        c.quiet(maker, alice)
        buy = lambda **more: bot.post(
            "/orders", market="ETH/USDC", side="buy", amount="5", price="100", ioc=True, **more
        )
        maker("sell", 50, "ETH/USDC", "--price", 100)
        order = buy()
        rebuild(c, alice)
        require_fate(c, order["fills"][0]["receipt"])

        expected = "5" if CONTROL else "0"
        until(lambda: bot.get(f"/orders/{order['id']}")["filled"] == expected, "true total")
        used = alice("token", "list")["tokens"][0]["markets"][0]["volume_used"]
        check(
            used == expected,
            f"the token's only order has ended with {expected} ETH filled, yet it has used {used} of its volume, "
            f"and its next order got {buy(must=False).code}",
        )
        return "the volume counts what was traded"


main(scenario)
