"""The fee rises to an odd figure and then falls, under a running bot, a resting order and open offers.
Each must end or stay as governing.md says, be told so, free its funds, and pay the fee of its own batch."""

from itertools import count

from lib import *


def patiently(wallet, *args, must=True):
    """A backlog of proofs says nothing about the fee. If it also holds up the move that proves a refusal, the outcome is unknown."""
    for _ in range(120):
        result = wallet.attempt(*args)
        if not (result.code in (1, 3) and "waiting for proofs" in result.message):
            break
        time.sleep(1)
    if must and result.code:
        raise Broken(f"veil wallet {args[0]} gave {result.code}: {result.message}")
    return result


def scenario():
    with cluster(*sys.argv[1:] or ["500ms"]) as c:
        w, rester, taker = c.funded(
            w="500 ETH 50 FEE", rester="10 BTC 10 T0 5 FEE", taker="900000 USDC 50 FEE"
        )
        bot, buyer, n = Daemon(w), Daemon(taker), count()
        feed, own = Feed(bot, "quiet=true"), Feed(Daemon(rester))
        requote = lambda: (
            time.monotonic(),
            bot.quote(ask(2000, f"0.0{next(n) % 3 + 5}"), must=False),
        )
        buy = lambda: (
            time.monotonic(),
            buyer.post(
                "/orders",
                False,
                market="ETH/USDC",
                side="buy",
                amount="0.01",
                price="2010",
                ioc=True,
            ),
        )
        with meanwhile(requote, 0.005) as quoted, meanwhile(buy) as bought:
            for fee, stays in ("0.0051", False), ("0.0008", True):
                order, offer = (
                    patiently(rester, "sell", 1, "BTC/USDC", "--price", 100)["id"],
                    c.scratch / f"{fee}.json",
                )
                patiently(rester, "offer", "--give", 1, "T0", "--get", 5, "USDC", "--out", offer)
                c.operator("set-fee", fee)
                until(lambda: c.operator("status")["fee"] == fee, "new fee", 300, 0.5)
                changed = time.monotonic()
                check(
                    within(
                        20,
                        lambda: any(
                            at > changed + 1 and r.json.get("filled") == "0.01" for at, r in bought
                        ),
                    ),
                    f"no trade after the fee became {fee}",
                )
                time.sleep(2)
                state, seen = rester("orders", order), rester("balance")
                print(
                    fee,
                    state["status"],
                    state["reason"],
                    "| offers:",
                    len(seen["offers"]),
                    show(amounts(seen["in_offers"])),
                )
                check(
                    state["status"] == "open",
                    f"at {fee} the resting order is {state['status']}",
                )
                check(
                    patiently(taker, "buy", 1, "BTC/USDC", "--price", 100, "--ioc")["filled"]
                    == "1",
                    f"at {fee} the order traded wrongly",
                )
                is_told = lambda: any(
                    m["id"] == order and m["status"] == "filled" for m in own.of("order")
                )
                check(within(20, is_told), "the feed did not tell that the order ended")
                taken = patiently(taker, "accept", offer, must=False)
                print("accept:", taken.code, taken.message)
                check(
                    (not taken.code) == stays,
                    f"at {fee} accepting the offer gave {taken.code}: {taken.message}",
                )
                if not stays:
                    lapsed = offer
        listed, taken = rester("balance")["offers"], patiently(taker, "accept", lapsed, must=False)
        print("the first offer, after the fall:", len(listed), "listed; accept gives", taken.code)
        check(
            len(listed) == 1, f"`balance` lists {len(listed)} offers, and should keep the ended one"
        )
        check(
            taken.code == 1 and "fee" in taken.message,
            "an offer that the rise ended was not refused after the fall",
        )
        refused = [(at, r["results"][0]) for at, r in quoted if not r.code and r.refusals]
        print(
            "refused quotes:",
            [(round(at - refused[0][0], 2), r["message"][-30:]) for at, r in refused][:40],
            "of",
            len(quoted),
        )
        print("refused orders:", {r.message for _, r in bought if r.code})
        wrong = [
            r for _, r in refused if "fee" not in r["message"].lower() and not r["retry_after_ms"]
        ]
        check(
            not wrong,
            f"as the fee changed, {len(wrong)} good quotes were refused, with no time to retry, as {wrong and wrong[0]['message']!r}",
        )
        c.settle(w, rester, taker)
        sold = sum(Decimal(m["base"]["amount"]) for m in feed.of("fill"))
        check(
            sold == taker.held()["ETH"],
            f"the feed adds up to {sold} ETH, and the taker has {taker.held()['ETH']}",
        )
        for wallet in w, rester, taker:
            check(
                wallet.restored(wallet.dir.name + "2").held(fee=True) == wallet.held(fee=True),
                "a restored wallet differs",
            )
        c.audit()
        return f"{len(feed.of('fill'))} fills went on through a rise and a fall; orders and offers did as documented"


main(scenario)
