"""An order rests on an exchange that then stops, and a standby runs its request id at the other exchange. It must report that order, and place no second one."""

from patient import *

# What is sold, and the ETH that the wallet is paid once the order rests.
CASES = {"spare": (1, 0), "short": (5, 0), "all": ("all", 3)}


def sell(name):
    return (
        "sell",
        CASES[name][0],
        "ETH/USDC",
        "--price",
        2000 + list(CASES).index(name),
        "--request-id",
        name,
    )


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchanges", 2, "--exchange-members", 1) as c:
        wallets = dict(zip(CASES, c.funded(**dict.fromkeys(CASES, "5 ETH 5 FEE")), strict=True))
        first, second = c.exchanges()
        at_second, standbys, placed = ("--exchange", second["name"]), {}, {}
        for name, wallet in wallets.items():
            c.accepting()
            placed[name] = wallet(*sell(name))["id"]
            if more := CASES[name][1]:
                wallet("fund", more, "ETH", 1, "FEE")
        veil("cluster", "stop", "--dir", c.dir, first["name"])

        for name, wallet in wallets.items():
            standby = standbys[name] = wallet.restored(f"{name}-standby")
            # The second run starts from what the first has saved.
            for _ in range(2):
                c.accepting()
                told = standby.attempt(*sell(name), *at_second)
                print(name, told.code, told.message)
                if not check(
                    told.json.get("id") == placed[name],
                    f"{name}: the standby exited with {told.code}",
                ):
                    break
        check(not wallet("book", "ETH/USDC", *at_second)["ask"], "a second order rests")
        # Other requests go on meanwhile.
        c.accepting()
        standbys["spare"]("sell", 1, "ETH/USDC", "--price", 2100, "--request-id", "new", *at_second)

        c.start(first)
        until(lambda: not wallet.attempt("book", "ETH/USDC").code, "first exchange")
        # No list of open orders has this one.
        wallets["spare"]("cancel", placed["spare"])
        for name, standby in standbys.items():
            found = outcome(standby, *sell(name), *at_second).json.get("id")
            check(found == placed[name], f"{name}: the standby ended with the order {found}")
        return "each request made one order"


main(scenario)
