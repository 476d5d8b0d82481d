"""Two daemons of one phrase quote at about the same time, each on its own exchange, and the funds cover only three quarters of that. Every quote that is `done` must trade."""

from concurrent.futures import ThreadPoolExecutor

from patient import *

ASKS = [ask(2001 + n, "0.5", f"ask {n}") for n in range(10)]
GAPS_S = {"together": 0, "close": 0.05, "apart": 1}


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchanges", 2, "--exchange-members", 1) as c:
        *wallets, taker = c.funded(
            **dict.fromkeys(GAPS_S, "7.5 ETH 5 FEE"), taker="90000 USDC 5 FEE"
        )
        venues = [("--exchange", node["name"]) for node in c.nodes("exchange")]
        for (name, gap), wallet in zip(GAPS_S.items(), wallets, strict=True):
            bots = [Daemon(wallet, *venues[0]), Daemon(wallet.restored(f"{name}-twin"), *venues[1])]

            def place(which):
                time.sleep(gap * which)
                call = lambda: bots[which].quote(*ASKS, request_id=f"call {which}", must=False)
                results = until(lambda: not (told := call()).code and told, "outcome")["results"]
                return sum(Decimal("0.5") for result in results if result["outcome"] == "done")

            c.accepting()
            with ThreadPoolExecutor() as pool:
                done = list(pool.map(place, (0, 1)))
            if not sum(done):
                raise Broken("no quote was done")
            buy = ("buy", 10, "ETH/USDC", "--price", 2100, "--ioc")
            sold = [Decimal(steadily(taker, *buy, *venue)["filled"]) for venue in venues]
            check(sold == done, f"{name}: quotes for {done} ETH were done, and sold {sold}")
            for bot in bots:
                bot.kill()
        return "each quote that was done traded"


main(scenario)
