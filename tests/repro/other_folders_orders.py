"""A restored folder lists a quote that has sold out, repeats a `replace` over a minute later, and shows its balance with the operator down."""

from patient import *


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        seller, buyer = c.funded(seller="50 ETH 1 FEE", buyer="50000 USDC 1 FEE")
        first = steadily(seller, "sell", 2, "ETH/USDC", "--price", 3000)
        earlier = ("replace", first["id"], "--price", 3001, "--request-id", "earlier")
        second = outcome(seller, *earlier)
        later = ("replace", second["id"], "--price", 3002, "--request-id", "later")
        third = outcome(seller, *later)
        ended = time.time()

        quoted(Daemon(seller), ask(2000), ask(2100, 3, "deep", limit="2050"))
        steadily(buyer, "buy", 1, "ETH/USDC", "--price", 2000)
        phone = seller.restored("phone")

        def listed():
            orders = phone("orders")["orders"]
            return all(order["status"] != "unknown" for order in orders) and orders

        shown = sorted((order["price"], order["amount"]) for order in until(listed, "orders"))
        check(shown == [("2100", "3"), ("3002", "2")], f"another device lists {shown}")

        # After a minute, an ended order has left the table.
        time.sleep(max(0, ended + 65 - time.time()))
        repeat = outcome(phone, *later)
        check(
            not repeat.code and repeat["id"] == third["id"] and repeat["repeated"],
            f"the repeat of a replace is not done: {repeat.message}",
        )
        repeat = outcome(phone, *earlier)
        check(
            not repeat.code and repeat["id"] == second["id"] and repeat["repeated"],
            f"the repeat of an earlier replace is not done: {repeat.message}",
        )
        new = outcome(phone, "replace", first["id"], "--price", 3003, "--request-id", "new")
        check(new.kind == "refused", "an ended order was replaced")

        c.settle(seller)
        c.kill(*c.nodes("gateway"))
        available = seller.restored("tablet").held("available")
        check(not available, f"{show(available)} is available with the operator down")
        return "each answer is right, or says that it cannot know"


main(scenario)
