"""Finding out what really rests on a book."""

from lib import *


def buy(taker, amount, *flags):
    """A purchase of ETH at 2000, once the nodes have stopped putting it off."""
    line = ("buy", amount, "ETH/USDC", "--price", 2000, *flags)

    def attempt():
        # An equal command takes over one whose outcome is unknown.
        result = taker.attempt(*line)
        is_put_off = result.code == 3 or result.json.get("error", {}).get("retry_after_ms")
        if result.code and not is_put_off:
            raise Broken(f"a purchase gave {result.code}: {result.message}")
        return not result.code and result

    return until(attempt, "purchase", 90, 0.5)


def take(taker, amount=1):
    """What an immediate purchase fills."""
    return buy(taker, amount, "--ioc")["filled"]


def fills(taker):
    """Whether a bid fills. It waits off the book until the exchange matches again."""
    bid = buy(taker, "0.5")["id"]
    has_ended = lambda: taker("orders", bid)["status"] != "open"
    until(lambda: has_ended() or taker("book", "ETH/USDC")["bid"], "match", 120, 1)
    return taker("orders", bid)["filled"] != "0"
