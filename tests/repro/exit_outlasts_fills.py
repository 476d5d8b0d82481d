"""The operator hears no cancel, and keeps filling an order while its owner leaves with only the phrase and the ledger. She must be out within one exit delay, with all that the fills left her."""

from books import *
from patient import *

EXIT_DELAY = 120
LOT = {"market": "ETH/USDC", "side": "buy", "amount": "1", "price": "2", "ioc": True}


def scenario():
    with cluster("1s", "--exit-delay", EXIT_DELAY) as c:
        maker, taker = c.funded(maker="5000 ETH 1 FEE", taker="10000 USDC 100 FEE")
        steadily(maker, "sell", 4000, "ETH/USDC", "--price", 2)
        c.settle(maker)
        ledgers, heir, accomplice = c.nodes("ledger"), Wallet(c, "heir"), Daemon(taker)
        from_ledger = lambda *args, **more: bare(heir, *args, ledger=ledgers, **more)
        from_ledger("restore", stdin=maker.phrase)

        def fill():
            result = accomplice.post("/orders", False, request_id=uuid.uuid4().hex, **LOT)
            return not result.code and result["filled"] == "1"

        with meanwhile(fill, 0.1) as tries:
            has_traded = lambda: "USDC" in amounts(from_ledger("balance")["balances"])
            until(has_traded, "final fill", 120, 1)
            began = c.ledger("status")["height"]
            named = ",".join(node["url"] for node in ledgers)
            command = [VEIL, "--json", "wallet", "exit", "--wait", "--wallet", heir.dir]
            pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
            c.children.append(
                leaving := subprocess.Popen([*command, "--ledger", named], env=ENV, **pipes)
            )
            until(lambda: c.ledger("status")["inbox_waiting"], "demand on the ledger")
            before = sum(tries)
            left = finish(leaving, 240)
            blocks = c.ledger("status")["height"] - began
        if not (raced := sum(tries) - before):
            raise Broken("no fill followed the demand")
        check(left["finished"] and not left["frozen"], "the exit did not end on a live chain")
        check(blocks <= EXIT_DELAY, f"the exit took {blocks} blocks")
        check(placed(accomplice, **LOT)["filled"] == "0", "the order fills after the exit")

        accomplice.kill()
        c.settle(taker)
        rows = [row for row in taker("history", "--all")["history"] if row["kind"] == "trade"]
        check(all(row["status"] == "final" for row in rows), "a fill's receipt was not kept")
        after, right = from_ledger("balance"), {"ETH": 5000 - len(rows), "USDC": 2 * len(rows)}
        check(not after["balances"], "funds were left behind")
        paid = amounts(after["ledger_balances"])
        check(paid == right, f"after {len(rows)} fills, the ledger paid {show(paid)}")
        c.audit()
        return (
            f"she was out in {blocks} blocks, and {raced} of {len(rows)} fills followed her demand"
        )


main(scenario)
