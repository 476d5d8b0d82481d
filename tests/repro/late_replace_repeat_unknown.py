"""A second folder repeats the request id of a `replace` whose new order filled over a minute ago. It must recognize
that request. In the control it repeats the request at once."""

from fleet import *


def scenario():
    with fleet(block_time="2s", sequencer=1, exchange=1) as c:
        laptop, buyer = c.funded(laptop="5 ETH 5 FEE", buyer="9000 USDC 5 FEE")
        phone = laptop.restored("phone")
        buyer("buy", 1, "ETH/USDC", "--price", 2000)
        old = laptop("sell", 1, "ETH/USDC", "--price", 2100)["id"]
        request = "replace", old, "--price", 2000, "--request-id", "lower"
        if laptop(*request)["filled"] != "1":
            raise Broken("the new order did not fill")
        # The sequencers keep an ended order's terms for a minute.
        time.sleep(0 if CONTROL else 70)

        c.trading()
        within(15, lambda: phone.attempt(*request)["outcome"] != "unknown", 3)
        again = phone.attempt(*request)
        check(
            again["outcome"] == "done",
            f"on a healthy cluster the repeat of a `replace` that traded stays {again['outcome']}: "
            + again.message.split(";")[0],
        )
        return "the second folder recognized the replacement"


main(scenario)
