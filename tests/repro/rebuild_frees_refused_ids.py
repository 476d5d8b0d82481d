"""A `pay` is refused as its invoice is gone, and a withdrawal for too few funds. A rebuild gives up the other payer's
payment and the withdrawal's bar. A second folder then repeats both request ids before the first does."""

from fleet import *


def scenario():
    with fleet(block_time="2s", sequencer=1) as c:
        laptop, other, shop = c.funded(laptop="50 USDC 1 FEE", other="50 USDC 1 FEE", shop="1 FEE")
        phone, bill = laptop.restored("phone"), c.scratch / "bill"
        shop("invoice", 12, "USDC", "--out", bill)
        c.quiet(laptop, other, shop)
        pay = ("pay", bill, "--request-id", "bill")
        withdraw = ("withdraw", 100, "USDC", "--request-id", "rent")
        receipt = other("pay", bill)["receipt"]
        if [laptop.attempt(*it)["outcome"] for it in (pay, withdraw)] != ["refused"] * 2:
            raise Broken("a request was not refused")
        c.lose_sequencer()
        c.require_broken(receipt)
        phone("fund", 100, "USDC")
        again = [phone.attempt(*it)["outcome"] for it in (pay, withdraw)]
        check(again == ["refused"] * 2, f"after the rebuild another folder says {again}")
        return "both refusals outlasted the rebuild"


main(scenario)
