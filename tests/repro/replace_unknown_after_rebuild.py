"""An order is replaced, and the new one fills. A rebuild then loses both rows. Another folder repeats the request id of
that `replace`, whose fill is final, and must be told of that fill. The control has no rebuild."""

from fleet import *


def scenario():
    with fleet(sequencer=1, builder=1, exchange=1) as c:
        laptop, buyer = c.funded(laptop="5 ETH 5 FEE", buyer="9000 USDC 5 FEE")
        old = laptop("sell", 1, "ETH/USDC", "--price", 2100)["id"]
        buyer("buy", 1, "ETH/USDC", "--price", 2000)
        request = "replace", old, "--price", 2000, "--request-id", "lower"
        if (first := laptop(*request))["filled"] != "1":
            raise Broken("the new order did not fill")
        c.quiet(laptop, buyer)
        if not CONTROL:
            c.lose_sequencer()

        phone = laptop.restored("phone")
        within(20, lambda: phone.attempt(*request)["outcome"] != "unknown", 3)
        again = phone.attempt(*request)
        fields = "outcome", "id", "market", "side", "price", "amount", "filled"
        said, expected = ({name: it.json.get(name) for name in fields} for it in (again, first))
        check(said == expected, f"the repeat says {said}, and the first run {expected}")
        check(again.code or again["repeated"], "the repeat does not say that it is one")
        return "the second folder recognized the replacement"


main(scenario)
