"""Reruns that the manual allows."""

from lib import *

# The causes of a failed payment that a rerun does not cure.
LASTING = [
    "insufficient_funds",
    "insufficient_fee",
    "insufficient_ledger_funds",
    "funds_locked",
    "fee_locked",
    "deposit_pending",
    "note_spent",
    "expired",
    "already_taken",
    "self_trade",
    "too_many_invoices",
    "invalid_file",
    "ledger_refused",
    "operator_dishonest",
    "frozen",
]


def is_turned_down(result):
    is_lasting = result.kind == "failed" and result["error"]["code"] in LASTING
    return result.kind == "refused" or is_lasting


def outcome(wallet, *args):
    """Runs a command again for as long as it is unknown, or could not start."""
    is_over = lambda it: it.code == 0 or is_turned_down(it)
    return until(lambda: is_over(it := wallet.attempt(*args)) and it, f"outcome of {args[0]}", 120)


def is_put_off(result):
    """Whether it ended for a cause that passes, such as a busy operator."""
    return bool(result.code and result["error"]["retry_after_ms"])


def steadily(wallet, *args):
    """Sees a command with no request id done, through the refusals that pass."""

    def done():
        if (result := outcome(wallet, *args)).code == 0:
            return result
        if not is_put_off(result):
            raise Broken(f"{args[0]} was refused: {result.message}")

    return until(done, args[0], 120, 1)


def placed(bot, **order):
    """Sees a daemon's order in ETH/USDC done, through the refusals that pass."""
    order = {"market": "ETH/USDC", "request_id": uuid.uuid4().hex} | order

    def done():
        result = bot.post("/orders", False, **order)
        if result.code in (400, 409):
            if not is_put_off(result):
                raise Broken(f"an order was refused: {result.message}")
            order["request_id"] = uuid.uuid4().hex
        return not result.code and result

    return until(done, "order", 120, 0.5)


def quoted(bot, *quotes):
    """Sees quotes set, likewise."""
    done = lambda: not (result := bot.quote(*quotes, must=False)).refusals and result
    return until(done, "quotes", 120, 0.5)["results"]
