"""A local cluster of VEIL_OLD (0.6.0) with a maker is upgraded with `cluster restart`, and rolled back in the same way before its format level is
raised. After a stop and a start, its maker must quote again. In the control the upgrade names the nodes, which leaves the maker alone."""

import lib
from fleet import *

NEW = lib.VEIL


def scenario():
    use(OLD)
    with cluster("1s", "--maker", "--sequencers", 1, "--exchange-members", 1) as c:
        (alice,) = c.funded(alice="10000000 USDC 5 FEE")
        names = [node["name"] for node in c.status()["nodes"]] if CONTROL else []
        use(NEW)
        veil("cluster", "restart", "--dir", c.dir, *names)
        use(OLD)
        best_ask = lambda: alice("book", "ETH/USDC")["ask"]
        alice("buy", 100, "ETH/USDC", "--price", until(best_ask, "ask"), "--ioc")
        until(best_ask, "new ask")
        veil("cluster", "restart", "--dir", c.dir)
        c.down()
        with suppress(subprocess.TimeoutExpired):
            veil("cluster", "up", "--dir", c.dir, "--detach", must=False, timeout=25)
        c.accepting()
        said = "".join(log.read_text() for log in (c.dir / "maker").glob("*.log")).splitlines()
        check(
            within(10, best_ask),
            f"after the rollback the maker is {c.status()['maker']} and has no ask: {said[-1:]}",
        )
        return "the maker quotes after the rollback"


main(scenario)
