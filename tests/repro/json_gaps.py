"""With --json, a mistyped account must give one JSON value, and `withdraw all` must tell of the funds that it leaves, as its text does."""

from books import *

CONTROL = sys.argv[1:] == ["control"]


def scenario():
    with cluster("1s", "--exchanges", 0, "--sequencers", 1) as c:
        trader = c.wallet("trader")
        trader("fund", 100, "USDC")
        mistyped = trader.account[:-1] + ("q" if trader.account[-1] != "q" else "p")
        refused = trader.attempt(
            "withdraw", *(("1,500", "USDC") if CONTROL else (1, "USDC", "--to", mistyped))
        )
        check(
            refused.json,
            f"a wrong checksum exits {refused.code} and prints {refused.out!r} on standard output",
        )
        if not CONTROL:
            trader(
                "offer",
                "--give",
                "12.345",
                "USDC",
                "--get",
                1,
                "ETH",
                "--out",
                c.scratch / "offer.json",
            )
        done = trader("withdraw", "all", "USDC")
        left = trader.held().get("USDC")
        check(
            not left or done["warnings"] or str(left) in done.out,
            f"`withdraw all USDC` leaves {left} USDC, and its JSON has no word of that",
        )
        return "the JSON told all"


main(scenario)
