"""After `veil wallet cancel --all` is done, no quote may come back without being set again."""

from patient import *

CONTROL = sys.argv[1:] == ["control"]


def scenario():
    with cluster("2s") as c:
        maker, *takers = c.funded(
            maker="1000 ETH 50 FEE", **{f"t{n}": "500000 USDC 50 FEE" for n in range(3)}
        )
        bot, takers = Daemon(maker), [Daemon(taker) for taker in takers]
        feed = Feed(bot)
        nibbles = [
            lambda taker=taker: taker.post(
                "/orders",
                False,
                market="ETH/USDC",
                side="buy",
                amount="0.001",
                price="2000",
                ioc=True,
            )
            for taker in takers
        ]
        end, tries = time.monotonic() + 200, 0
        while time.monotonic() < end and not problems and tries < 150:
            tries += 1
            quoted(bot, ask(2000, **({"fills": 256} if CONTROL else {})))
            with meanwhile(nibbles[0], 0), meanwhile(nibbles[1], 0), meanwhile(nibbles[2], 0):
                time.sleep(0.2)
                cancelled = maker("cancel", "--all")
            time.sleep(0.5)
            if takers[0].get("/book?market=ETH/USDC")["ask"]:
                time.sleep(3)
                sold = takers[0].post(
                    "/orders", market="ETH/USDC", side="buy", amount="0.5", price="2000", ioc=True
                )["filled"]
                print(
                    "cancel:",
                    str(cancelled.json)[:400],
                    [(q["id"], q["status"]) for q in feed.of("quote")[-4:]],
                )
                check(
                    sold == "0",
                    f"try {tries}: `cancel --all` exited 0, nothing was set again, and 3 s later the quote sold {sold} ETH",
                )
        return f"{tries} cancels held"


main(scenario)
