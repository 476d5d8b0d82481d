"""A repeat of a request id reports the first outcome, and `quote` offers what each line says within the signed limits. Alice signs a mandate to sell 10 ETH at 1900 or more, and its bot offers 1 ETH at 2500. Her second device repeats the request, to get the file again. A new bot must be able to sell 5 ETH at 2000 or 2600 with that file. In the control the first bot sets no price."""

from clients_common import *


def scenario():
    with cluster("1s", *SMALL) as c:
        (alice,) = c.funded(alice="10 ETH 5 FEE")
        request = ("sell", 10, 1900, "--request-id", "ask")
        id, first = mandate(alice, *request)
        bot = Quoter(c, first)
        CONTROL or bot.set(id, 2500, 1)
        again, second = mandate(alice.restored("laptop"), *request)
        if again != id:
            raise Broken("the repeat placed another order")
        bot.close()

        bot = Quoter(c, second)
        offered = bot.set(id, 2600, 5)["amount"]
        check(offered == "5", f"with 10 ETH left, a line for 5 ETH offered {offered}")
        price = bot.set(id, 2000, 5)["price"]
        errors = [line["error"] for line in bot.heard if "error" in line]
        check(price == "2000", f"with a limit of 1900, a line for 2000 gave {errors}")
        return "the repeat wrote the mandate that was signed"


main(scenario)
