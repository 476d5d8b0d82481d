"""A second folder repeats the request id of a market order that filled over a minute ago, when prices were higher.
It must not show terms that the order never had. In the control it repeats the request at once."""

from fleet import *


def scenario():
    with fleet(block_time="2s", sequencer=1, exchange=1) as c:
        laptop, maker = c.funded(laptop="9000 USDC 5 FEE", maker="5 ETH 5 FEE")
        phone = laptop.restored("phone")
        maker("sell", 1, "ETH/USDC", "--price", 2000)
        request = "buy", 1, "ETH/USDC", "--slippage", "0.5%", "--request-id", "lunch"
        first = laptop(*request)
        if first["filled"] != "1":
            raise Broken("the order did not fill")
        maker("sell", 1, "ETH/USDC", "--price", 1500)
        # The sequencers keep an ended order's terms for a minute.
        time.sleep(0 if CONTROL else 70)

        if (again := phone.attempt(*request)).code == 0:
            for name, shown in ("the repeat", again), ("`orders ID`", phone("orders", first["id"])):
                wrong = [k for k in ("limit", "created_at") if shown[k] not in (None, first[k])]
                check(
                    not wrong,
                    f"{name} has a wrong {' and '.join(wrong)}: a purchase at {shown['average_price']} "
                    f"has the limit {shown['limit']}, and not {first['limit']}",
                )
        return "the second folder showed no terms that the order never had"


main(scenario)
