"""A trader's bookkeeping: adds up `history --all`, and compares it with `balance`."""

from collections import Counter

from lib import *


def rows_of(wallet, *flags):
    return wallet("history", "--all", *flags)["history"]


def summed(rows):
    """What the rows leave in the rollup and on the ledger."""
    places = {"rollup": Counter(), "ledger": Counter()}
    for row in rows:
        if row["status"] in ("broken", "dropped"):
            continue
        here, kind = places[row["place"]], row["kind"]
        crosses = row["place"] == "rollup" and row["own_account"]
        for side, sign in (("gave", -1), ("got", 1)):
            if row[side + "_amount"]:
                here[row[side + "_asset"]] += sign * Decimal(row[side + "_amount"])
                if crosses:
                    places["ledger"][row[side + "_asset"]] -= sign * Decimal(row[side + "_amount"])
        (places["ledger"] if kind == "deposit" else here)["FEE"] -= Decimal(row["fee"])
    return [
        {asset: amount for asset, amount in place.items() if amount} for place in places.values()
    ]


def on_ledger(wallet, asset):
    return wallet.held("ledger_balances", fee=True).get(asset, Decimal(0))


def bare(wallet, *args, stdin=b"", must=True, **target):
    """A wallet command that names only the given nodes."""
    flags = [
        word
        for role, nodes in target.items()
        for word in ("--" + role, ",".join(node["url"] for node in nodes))
    ]
    return veil("wallet", *args, "--wallet", wallet.dir, *flags, stdin=stdin, must=must)


def chain_id(c):
    from wire import channel, decode

    return dict(
        decode(
            channel(c, c.nodes("gateway")[0]).unary_unary("/veil.v1.gateway.Gateway/Status")(
                b"", timeout=20
            )
        )
    )[10]
