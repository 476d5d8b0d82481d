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


def best_ask(wallet, *flags):
    """That of ETH/USDC, once an exchange answers."""
    book = lambda: wallet.attempt("book", "ETH/USDC", *flags)
    return until(lambda: not (shown := book()).code and shown, "exchange")["ask"]
