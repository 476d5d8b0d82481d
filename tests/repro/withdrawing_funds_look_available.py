"""A trader withdraws what it has just bought, so the withdrawal waits for a later batch. Meanwhile the command and the API
must say that it waits and until when, and must not call its funds available. Nor may they vanish before they are paid."""

from datetime import datetime

from lib import *


def scenario():
    with cluster("2s", "--sequencers", 1, "--exchange-members", 1) as c:
        owner, maker = c.funded(owner="5000 USDC 1 FEE", maker="1 ETH 1 FEE")
        daemon = Daemon(owner)
        maker("sell", 1, "ETH/USDC", "--price", 2000)
        owner("buy", 1, "ETH/USDC", "--price", 2000)
        withdrawal = owner.spawn("withdraw", 1, "ETH", "--request-id", "out")
        if not any(b"later batch" in line for line in withdrawal.stderr):
            raise Broken("the withdrawal did not wait")
        balances = owner("balance"), daemon.get("/balance")
        if withdrawal.poll() is not None:
            raise Broken("the wait was over too soon")
        receipted, ended = finish(withdrawal), time.time()
        for balance in balances:
            check("ETH" not in amounts(balance["available"]), "the ETH is called available")
            held = amounts(balance.json.get("withdrawing", []))
            check(held == {"ETH": 1}, f"{show(held)} is being withdrawn")
            waiting = balance.json.get("waiting_withdrawals", [])
            ends = {it["request_id"]: datetime.fromisoformat(it["expected_at"]) for it in waiting}
            check(
                list(ends) == ["out"] and abs(ends["out"].timestamp() - ended) < 26,
                f"the waiting withdrawals are {waiting}",
            )
        check(not receipted.code, f"the withdrawal ended with {receipted.message}")
        after = owner("balance").json
        paid = amounts(after.get("paying_out", []) + after["ledger_balances"])
        check(paid == {"ETH": 1}, f"{show(paid)} is paid or on its way")
        check(not after.get("waiting_withdrawals"), "the withdrawal is still said to wait")
        return "the balance showed each step of the withdrawal"


main(scenario)
