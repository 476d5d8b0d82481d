"""Orders, replacements and offers are made under request ids. However they ended, other folders must only report them."""

from datetime import datetime

from books import *


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        seller, buyer = c.funded(seller="50 ETH 1 FEE", buyer="50000 USDC 1 FEE")
        copy, far, reader = (seller.copy(name) for name in ("copy", "far", "reader"))
        sell = lambda name, size=1: (
            "sell",
            size,
            "ETH/USDC",
            "--price",
            2000,
            "--request-id",
            name,
        )
        offer = lambda name, file: (
            *("offer", "--give", 3, "ETH", "--get", 7, "USDC"),
            *("--request-id", name, "--out", c.scratch / file),
        )

        def repeats(result, what, **fields):
            seen = {key: result.json.get(key) for key in ("repeated", "moves", *fields)}
            check(
                seen == {"repeated": True, "moves": []} | fields,
                f"{what} gave {seen} {result.message[-200:] if result.code else ''}",
            )

        def steadily(wallet, *args):
            c.accepting()
            return wallet(*args)

        filled = steadily(seller, *sell("filled", 2))
        before = time.time()
        for _ in range(2):
            steadily(buyer, "buy", 1, "ETH/USDC", "--price", 2000)
        until(lambda: not seller("orders")["orders"], "fills")
        after = time.time()
        old = steadily(seller, *sell("replaced"))
        replace = ("replace", old["id"], "--price", 2100, "--request-id", "replace")
        new = steadily(seller, *replace)
        seller("cancel", new["id"])
        steadily(seller, *offer("open", "open.json"))
        steadily(seller, *offer("taken", "taken.json"))
        steadily(buyer, "accept", c.scratch / "taken.json")

        blind = bare(
            copy,
            *sell("filled", 2),
            must=False,
            ledger=c.nodes("ledger"),
            exchange=c.nodes("exchange"),
        )
        check(blind.kind == "unknown", f"with no operator to show the fills, it gave {blind.kind}")
        repeats(copy.attempt(*sell("filled", 2)), "a filled order", id=filled["id"], filled="2")
        repeats(copy.attempt(*sell("replaced")), "a replaced order", id=old["id"])
        repeats(copy.attempt(*replace), "a cancelled replacement", id=new["id"])
        # It is told of no exchange, which is as if that had forgotten the order.
        nodes = {"ledger": c.nodes("ledger"), "gateway": c.nodes("gateway"), "must": False}
        repeats(bare(far, *sell("filled", 2), **nodes), "a forgotten order", filled="2")
        repeats(copy.attempt(*offer("open", "open.json")), "an offer with its own file")
        repeats(far.attempt(*offer("open", "again.json")), "an open offer")
        repeats(copy.attempt(*offer("taken", "dead.json")), "a taken offer")
        steadily(buyer, "accept", c.scratch / "again.json")
        for file in ("open.json", "dead.json"):
            buyer.attempt("accept", c.scratch / file)
        check(not seller("orders")["orders"], "an order is open again")
        held = seller.held()
        check(held == {"ETH": 42, "USDC": 4014}, f"the seller is left with {show(held)}")

        fills = [row for row in reader.history("trade") if row["got_amount"] == "2000"]
        times = [datetime.fromisoformat(row["time"]).timestamp() for row in fills]
        check(all(before - 3 <= it <= after + 3 for it in times), "nor does it date its fills")

        c.settle(seller)
        late = seller.restored("late")
        repeats(bare(late, *sell("filled", 2), **nodes), "a final order", filled="2")
        repeats(late.attempt(*offer("taken", "late.json")), "a final offer")
        return "each was made once"


main(scenario)
