"""A folder is killed as it bars a `pay`, and a second one's payment under that request id is on its way. A third
finds the bar. If it says `refused`, that payment must not settle when it arrives."""

from patient import *
from withholding import *


def scenario():
    with cluster("1s", "--exchanges", 0, "--sequencers", 1) as c:
        laptop, shop = c.funded(laptop="1 FEE", shop="1 FEE")
        steadily(shop, "invoice", 25, "USDC", "--out", bill := c.scratch / "bill")
        request = ("pay", bill, "--request-id", "bill")
        phone = laptop.restored("phone")
        c.settle(laptop)
        bar = killed_at(laptop, request, 0)
        phone("fund", 100, "USDC")
        c.settle(phone)
        payment = killed_at(phone, request, 0)
        bar.deliver()
        said = outcome(laptop.restored("tablet"), *request)
        if said.kind != "refused":
            raise Broken("the third folder did not find the bar")
        payment.deliver()
        check(not shop.held().get("USDC"), "a `pay` was refused, and then settled")
        return "the refusal made the payment void"


main(scenario)
