"""A rebuild gives up a `pay` and an `accept`, and a second folder makes both again under the same request ids.
A rerun in the first folder must say `done`. In the control the second folder does nothing."""

from fleet import *


def scenario():
    with fleet(block_time="2s", sequencer=1) as c:
        laptop, shop = c.funded(laptop="900 USDC 5 FEE", shop="5 ETH 5 FEE")
        phone, invoice, offer = laptop.restored("phone"), c.scratch / "bill", c.scratch / "offer"
        shop("invoice", 12, "USDC", "--out", invoice)
        shop("offer", "--give", 1, "ETH", "--get", 30, "USDC", "--out", offer)
        is_final = lambda row: row["status"] in SETTLED
        until(lambda: all(map(is_final, shop("history", "--all")["history"])), "finality", 120, 1)
        requests = {
            12: ("pay", invoice, "--request-id", "bill"),
            30: ("accept", offer, "--request-id", "swap"),
        }
        receipts = [laptop(*request)["receipt"] for request in requests.values()]
        c.lose_sequencer()
        for receipt in receipts:
            c.require_broken(receipt)

        for request in [] if CONTROL else requests.values():
            phone(*request)
        c.settle(phone)
        rows = [row for row in phone("history")["history"] if is_final(row)]
        for amount, request in requests.items():
            is_paid = any(row["gave_amount"] == str(amount) for row in rows)
            outcome = laptop.attempt(*request)["outcome"]
            check(
                outcome == ("done" if is_paid else "failed"),
                f"a rerun of `{request[0]}` is {outcome}, and the phrase's payment is "
                + ("final" if is_paid else "void"),
            )
        return "each rerun said whether the phrase had paid"


main(scenario)
