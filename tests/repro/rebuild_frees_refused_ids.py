"""A `pay` fails as its invoice is gone, and a withdrawal for too few funds. A rebuild gives up the other payer's
payment. A second folder then repeats both request ids before the first does. Each must be paid once."""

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
        if [laptop.attempt(*it)["outcome"] for it in (pay, withdraw)] != ["failed"] * 2:
            raise Broken("a request did not fail")
        c.lose_sequencer()
        c.require_broken(receipt)
        phone("fund", 100, "USDC")
        again = [wallet(*it)["repeated"] for wallet in (phone, laptop) for it in (pay, withdraw)]
        check(again == [False, False, True, True], f"the reruns' `repeated` is {again}")
        check(laptop.held() == {"USDC": 38}, f"the payer has {show(laptop.held())}")
        return "both were paid once"


main(scenario)
