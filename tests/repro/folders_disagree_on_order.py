"""Two folders run one request id for an order. They must make one order, and if either says `refused`, none."""

from losing import *
from patient import *

ONE_ETH = ("sell", 1, "ETH/USDC", "--price", 2000)


def prices(wallet):
    return [row["price"] for row in wallet("orders")["orders"]]


def agree(what, results, wallet, if_done, if_refused):
    told = {it.code for it in results if not is_put_off(it)} or {1}, prices(wallet)
    print(what, told, [it.message for it in results])
    check(told in (({0}, if_done), ({1}, if_refused)), f"{what}, statuses and orders were {told}")


def lost_replacement(c, first, standby):
    replace = ("replace", steadily(first, *ONE_ETH)["id"], "--price", 2100, "--request-id", "r")
    Lossy(c).lose(first, *replace)
    first("balance")
    results = [outcome(it, *replace) for it in (standby, first)]
    agree("after a lost replacement", results, first, ["2100"], ["2000"])


def two_exchanges(c, first, standby):
    sell, second = (*ONE_ETH, "--request-id", "r"), c.exchanges()[1]["name"]
    c.accepting()
    with Lossy(c).delaying(first, *sell) as late:
        results = [outcome(standby, *sell, "--exchange", second)]
    late.wait(120)
    results.append(outcome(first, *sell))
    agree("on two exchanges", results, first, ["2000"], [])
    # A folder shows one order for each id.
    books = [first("book", "ETH/USDC", "--exchange", it["name"]) for it in c.exchanges()]
    check(not all(it["ask"] for it in books), "the order rests on both exchanges")


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchanges", 2, "--exchange-members", 1) as c:
        cases = two_exchanges, lost_replacement
        wallets = c.funded(**{it.__name__: "5 ETH 5 FEE" for it in cases})
        for case, wallet in zip(cases, wallets, strict=True):
            case(c, wallet, wallet.restored(f"{case.__name__}-standby"))
        return "the folders agreed each time"


main(scenario)
