"""An exchange answers for another order than the one that a second device cancels with `--hard`. If that is done, the order must never fill. With an honest exchange it spends one note, and ends no other order."""

from patient import *
from relaying import *


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        funds = "10 ETH 5 FEE"
        laptop, honest, taker = c.funded(laptop=funds, honest=funds, taker="9000 USDC 5 FEE")
        sell = lambda wallet, *price: steadily(wallet, "sell", 1, "ETH/USDC", "--price", *price)[
            "id"
        ]
        buy = lambda size, price: steadily(
            taker, "buy", size, "ETH/USDC", "--price", price, "--ioc"
        )

        phone, bot = honest.restored("honest-phone"), Daemon(honest)
        traded, untraded, spared = (sell(honest, price) for price in (2000, 3000, 4000))
        buy("0.5", 2000)
        for order in (traded, untraded):
            c.accepting()
            done = outcome(phone, "cancel", order, "--hard")
            told = done.code, done.json.get("ended_orders"), len(done.json.get("moves", []))
            check(
                told == (0, [order], 1) or is_put_off(done),
                f"an honest cancel gave {told}: {done.message}",
            )
        quoted = lambda: not (it := bot.quote(ask(5000), must=False)).refusals and it
        quote = until(quoted, "quote", 120, 1)["results"][0]["id"]
        done = bot.post("/cancel", id=quote, hard=True, must=False)
        check(
            len(done.json.get("moves", [])) == 1 or is_put_off(done),
            f"a quote's cancel gave {done.message}",
        )
        left = [row["id"] for row in phone("orders")["orders"]]
        check(left == [spared], f"{len(left)} orders are left")

        relay = Rewriting(c)
        cheap, dear = (sell(laptop, price, *relay.flags) for price in (2000, 3000))
        phone = laptop.restored("phone")
        relay.swap_ids(cheap, dear)
        done = outcome(phone, "cancel", cheap, "--hard", *relay.flags)
        print("cancel:", done.code, done.message)
        if done.code:
            steadily(phone, "cancel", "--all", "--hard", *relay.flags)
        relay.server.stop(0)
        bought = buy(1, 2000)["filled"]
        check(bought == "0", f"the hard cancel gave {done.code}, and the order sold {bought} ETH")
        return "no order filled after its hard cancel"


main(scenario)
