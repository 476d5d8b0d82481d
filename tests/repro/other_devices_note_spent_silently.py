"""A second device spends notes that the first one's offer or order stands on. It must warn of an offer, and a hard cancel must end no other order on a mere suspicion."""

from patient import *

M = "ETH/USDC"


def sell(wallet, price, *more):
    return steadily(wallet, "sell", 1, M, "--price", price, *more)["id"]


def offer(wallet):
    file = wallet.dir.with_suffix(".offer")
    steadily(wallet, "offer", "--give", 1, "ETH", "--get", 3000, "USDC", "--out", file)
    return wallet.restored(f"{wallet.dir.name}-phone")


def warns(result):
    return any("made for an offer" in it for it in result["warnings"])


def sale(c, laptop):
    sold = steadily(offer(laptop), "sell", "all", M, "--price", 9000)
    check(warns(sold) or sold["amount"] == "4", "`sell all` ended an offer with no warning")


def cancel(c, laptop):
    order, phone = sell(laptop, 9000), offer(laptop)
    steadily(laptop, "cancel", order)
    c.accepting()
    done = outcome(phone, "cancel", order, "--hard")
    is_open = laptop("balance")["offers"]
    check(is_open or done.code or warns(done), "a hard cancel ended an offer with no warning")


def silent_exchange(c, laptop):
    second = c.exchanges()[1]
    order, spared = sell(laptop, 9000), sell(laptop, 2000, "--exchange", second["name"])
    steadily(laptop, "cancel", order)
    veil("cluster", "stop", "--dir", c.dir, second["name"])
    phone = laptop.restored("phone")
    c.accepting()
    outcome(phone, "cancel", order, "--hard")
    status = laptop("orders", spared)["status"]
    check(status == "open", f"after a hard cancel, another order on a silent exchange is {status}")


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchanges", 2, "--exchange-members", 1) as c:
        cases = sale, cancel, silent_exchange
        wallets = c.funded(**{it.__name__: "5 ETH 5 FEE" for it in cases})
        for case, wallet in zip(cases, wallets, strict=True):
            case(c, wallet)
        return "nothing else ended unannounced"


main(scenario)
