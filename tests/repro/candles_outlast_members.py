"""A market's best prices move, and then its exchange's members die, lose their disks and restart, one after another.

The candles must keep every price, whichever member answers, and a wallet that has never traded must get them."""

from field_busy import *


def prices(answer):
    """The open, high, low and close of all of its candles together."""
    rows = [
        [Decimal(it[key]) for key in ("open", "high", "low", "close")] for it in answer["candles"]
    ]
    return rows and [rows[0][0], max(it[1] for it in rows), min(it[2] for it in rows), rows[-1][3]]


def scenario():
    with cluster("2s", "--sequencers", 1) as c:
        (alice,) = c.funded(alice="10 ETH 100000 USDC 1 FEE")
        maker, newcomer = Daemon(alice), c.wallet("newcomer")

        def expect(when, *wanted, market="ETH/USDC"):
            """Each call picks a member at random, and none may call wrong candles up to date."""
            read = lambda: maker.get(f"/candles?market={market}", must=False)
            is_current = lambda it: not it.code and it["up_to_date"]
            until(lambda: is_current(read()), f"candles {when}")
            answers = [prices(it) for it in (read() for _ in range(20)) if is_current(it)]
            wrong = [it for it in answers if it != list(map(Decimal, wanted))]
            check(answers and not wrong, f"{when}, the candles had {wrong[:1]}, and not {wanted}")

        def move(ask, price, midpoint):
            ask = maker.post("/replace", id=ask["id"], price=price)
            close = lambda: prices(maker.get("/candles?market=ETH/USDC"))[3:]
            until(lambda: close() == [Decimal(midpoint)], f"a close of {midpoint}")
            return ask

        place_all(maker, [order("buy", 1, 2000)])
        time.sleep(1)
        expect("with only a bid")
        (ask,) = place_all(maker, [order("sell", 1, 2500)])
        until(lambda: maker.get("/candles?market=ETH/USDC")["candles"], "first candle")
        for price, midpoint in ("4000", "3000"), ("2000.01", "2000.005"), ("3200", "2600"):
            ask = move(ask, price, midpoint)
        expect("at first", "2250", "3000", "2000.005", "2600")
        inverse = "0.00045", "0.00049999875000625", "0.000375", "0.00040625"
        expect("the other way round", *inverse, market="USDC/ETH")

        # The standbys hear the leader once a second.
        time.sleep(2.5)
        c.kill(first := c.leader("exchange"))
        expect("after the leader died", "2250", "3000", "2000.005", "2600")
        move(ask, "2800", "2400")
        whole = "2250", "3000", "2000.005", "2400"
        shutil.rmtree(c.dir / first["name"] / "candles", ignore_errors=True)
        c.start(first)
        expect("as it came back with no candles", *whole)
        until(lambda: list((c.dir / first["name"]).glob("candles/*/*")), "copy of the candles")
        c.kill(*(node for node in c.nodes("exchange") if node["name"] != first["name"]))
        expect("with only that member left", *whole)
        veil("cluster", "stop", "--dir", c.dir, first["name"])
        c.start(first)
        expect("after its restart", *whole)

        for every in "1m", "15m", "1h", "1d":
            listed = newcomer("candles", "ETH/USDC", "--every", every, "--since", "1970-01-01")
            check(prices(listed) == list(map(Decimal, whole)), f"a new wallet got {listed.json}")
        for query in "market=ETH/NONE", "market=ETH/USDC&every=7m", "market=ETH/USDC&since=soon":
            code = maker.get(f"/candles?{query}", must=False).code
            check(code == 400, f"{query} gave {code}")
        return "the candles kept every price"


main(scenario)
