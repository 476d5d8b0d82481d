"""Orders never trade, and a rebuild then loses their request ids. One id is a UUID of version 7, and the other comes with
`--first-sent`. A copy of the folder must place neither again, and a new id must work as soon as trades are taken.
The control has no rebuild."""

from datetime import UTC, datetime

from fleet import *
from patient import is_put_off, outcome

SELL = "sell", 1, "ETH/USDC", "--price", 2000, "--ioc"


def dated(ahead=0):
    millis = int((time.time() + ahead) * 1000)
    return "--request-id", str(
        uuid.UUID(int=millis << 80 | 7 << 76 | 2 << 62 | random.getrandbits(62))
    )


def declared():
    return "--request-id", uuid.uuid4().hex, "--first-sent", datetime.now(UTC).isoformat()


def placed(wallet, name):
    """The flags of a request that is done. Each attempt after a refusal that passes has a new id."""

    def done():
        if (result := outcome(wallet, *SELL, *(flags := name()))).code and not is_put_off(result):
            raise Broken(f"an order was refused: {result.message}")
        return not result.code and flags

    return until(done, "order", 120, 1)


def verdict(wallet, flags):
    """What a request comes to, once the faults that pass are over."""
    is_over = lambda it: it["outcome"] != "unknown" and not is_put_off(it)
    result = until(lambda: is_over(it := wallet.attempt(*SELL, *flags)) and it, "outcome", 120)
    if result.code:
        return f"{result['outcome']} as {result['error']['code']}"
    return "repeated" if result["repeated"] else "placed"


def scenario():
    with fleet(sequencer=1, exchange=1) as c:
        (trader,) = c.funded(trader="20 ETH 1 FEE")
        copy = trader.copy("copy")
        requests = [placed(trader, name) for name in (dated, declared)]
        c.quiet(trader)
        if not CONTROL:
            c.kill("sequencer-0")
            c.wipe("sequencer-0")
            c.start("sequencer-0")
            until(lambda: "rebuild" in (c.status()["refusing"] or ""), "call for a rebuild")
            c.rebuild("--yes", timeout=300)
            c.trading()
        new = dated()
        for flags in requests:
            said = verdict(copy, flags)
            check(
                said == ("repeated" if CONTROL else "failed as too_old"),
                f"the repeat of an order with no fill, with {flags[-2]}, was {said}",
            )
        check((said := verdict(copy, new)) == "placed", f"a new request was {said}")
        said = verdict(copy, dated(ahead=3600))
        check(said == "failed as clock_ahead", f"a request from an hour ahead was {said}")

        body = {"market": "ETH/USDC", "side": "sell", "amount": "1", "price": "2000"}
        old = Daemon(copy).post("/orders", False, first_sent="2020-01-01T00:00:00Z", **body)
        said = old.code and (old.code, old["error"]["code"])
        check(said == (400, "too_old"), f"the daemon answers a request of 2020 with {said}")
        return "no order was placed again"


main(scenario)
