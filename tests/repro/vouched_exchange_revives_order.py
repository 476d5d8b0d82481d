"""A confirmed cancel must hold, even if an exchange goes on with `trust_disk` from a member that missed it."""

from lib import *
from taking import take

CONTROL = sys.argv[1:] == ["control"]


def scenario():
    with cluster("1s", "--sequencers", 1) as c:
        maker, taker = c.funded(maker="10 ETH 5 FEE", taker="50000 USDC 5 FEE")
        members = c.nodes("exchange")
        behind, others = members[0], members[1:]
        stop = lambda *nodes: [veil("cluster", "stop", "--dir", c.dir, n["name"]) for n in nodes]

        # With one of the others stopped, the order cannot be confirmed without this member.
        stop(others[0])
        order = until(
            lambda: maker.attempt(
                "sell", 1, "ETH/USDC", "--price", 2000, "--request-id", "sale"
            ).json.get("id"),
            "order",
        )
        c.start(others[0])
        until(lambda: not any(n.get("waiting_for") for n in c.nodes("exchange")), "whole group")
        if not CONTROL:
            stop(behind)
        until(lambda: maker.attempt("cancel", order).code == 0, "cancel")
        stop(*members)
        for member in others:
            shutil.rmtree(c.dir / member["name"] / "data")
        config = c.dir / behind["name"] / "node.toml"
        table = "[exchange.replication]\n"
        text = config.read_text().replace("trust_disk = false\n", "")
        config.write_text(text.replace(table, table + "trust_disk = true\n"))
        c.start(*members)
        until(lambda: taker.attempt("book", "ETH/USDC").code == 0, "exchange")
        c.accepting()
        bought = take(taker)
        check(bought == "0", f"the cancelled order came back, and sold {bought} ETH")
        return "the cancel held"


main(scenario)
