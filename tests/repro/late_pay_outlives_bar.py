"""A `pay` fails in one folder, and a second one's payment under that request id is then on its way. The first
tries again before that arrives. The invoice must be paid once, and both folders must say so."""

from patient import *
from withholding import *


def scenario():
    with cluster("1s", "--exchanges", 0, "--sequencers", 1) as c:
        laptop, shop = c.funded(laptop="1 FEE", shop="1 FEE")
        steadily(shop, "invoice", 25, "USDC", "--out", bill := c.scratch / "bill")
        request = ("pay", bill, "--request-id", "bill")
        phone = laptop.restored("phone")
        c.settle(laptop)
        if outcome(laptop, *request).kind != "failed":
            raise Broken("the first run did not fail")
        phone("fund", 100, "USDC")
        c.settle(phone)
        payment = killed_at(phone, request, 0)
        said = outcome(laptop, *request)
        payment.deliver()
        again = outcome(phone, *request)
        check(
            said.code == again.code == 0 and said["receipt"] == again["receipt"],
            f"the folders say {said.out} and {again.out}",
        )
        check(phone.held() == {"USDC": 75}, f"the payer has {show(phone.held())}")
        return "the invoice was paid once"


main(scenario)
