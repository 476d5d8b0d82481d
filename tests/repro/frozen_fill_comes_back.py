"""A freeze breaks a fill's receipt while the sequencer and the gateway go on running. The daemon must take that fill back once, and `history`
must have one row for it. In the control the fill settles before the prover dies."""

from fleet import *


def scenario():
    with fleet("--exit-delay", 40, sequencer=1, exchange=1) as c:
        maker, taker = c.funded(maker="100 ETH 1 FEE", taker="1000 USDC 5 FEE")
        carol, bot = c.wallet("carol"), Daemon(taker)
        carol("faucet", 1, "ETH")
        maker("sell", 50, "ETH/USDC", "--price", 100)
        c.quiet(maker, taker)
        c.trading()
        bot.post("/orders", market="ETH/USDC", side="buy", amount="7", price="100", ioc=True)
        if CONTROL:
            c.quiet(taker)
        c.kill("prover-0")
        carol("deposit", 1, "ETH")
        until(lambda: c.ledger("status")["frozen"], "freeze", 100, 1)
        c.blocks(6)

        positions = []
        for _ in range(8):
            held = amounts(bot.get("/balance")["balances"])
            fills = bot.get("/fills?after=0")
            signs = {"buy": 1, "sell": -1}
            net = sum(signs[it["side"]] * int(it["base"]["amount"]) for it in fills["fills"])
            positions.append(net)
            say(len(fills["fills"]), "entries, net", net, fills["up_to_date"], show(held))
            time.sleep(2)
        statuses = [row["status"] for row in taker.history("trade")]
        if ("broken" in statuses) == CONTROL:
            raise Broken(f"the fill is {statuses}")
        announced = sum(not it["voids"] for it in fills["fills"])
        check(
            announced == 1 and set(positions) == {7 if CONTROL else 0},
            f"one broken fill of 7 ETH was announced {announced} times, and `/fills` added up to as much as {max(positions)} ETH after the freeze",
        )
        check(len(statuses) == 1, f"`history` has {len(statuses)} rows for one fill")
        return "the fill was listed once, and its total is true"


main(scenario)
