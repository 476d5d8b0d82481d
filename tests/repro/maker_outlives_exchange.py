"""The exchange of `cluster up --maker` is removed. The maker must quote on the next one."""

from lib import *


def scenario():
    with cluster(
        "1s", "--maker", "--sequencers", 1, "--exchanges", 2, "--exchange-members", 1
    ) as c:
        reader = c.wallet("reader")
        veil("cluster", "remove", "--dir", c.dir, c.exchanges()[0]["name"])
        check(
            within(120, lambda: reader.attempt("book", "ETH/USDC").json.get("ask"), 1),
            f"the book is empty, and the status calls the maker {c.status()['maker']}",
        )
        return "the maker moved"


main(scenario)
