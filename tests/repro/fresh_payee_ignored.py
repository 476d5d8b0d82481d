"""`withdraw --to` the first account fails, and the trader leaves `--to` out under the same id. That must fail as other terms, or pay a fresh account."""

from books import *

CONTROL = sys.argv[1:] == ["control"]


def scenario():
    with cluster("1s", "--exchanges", 0, "--sequencers", 1) as c:
        trader, other = c.wallet("trader"), c.wallet("other")
        trader("fund", 100, "USDC")
        gateways = c.nodes("gateway")
        c.kill(*gateways)
        first = trader.attempt(
            "withdraw",
            25,
            "USDC",
            "--to",
            (other if CONTROL else trader).account,
            "--request-id",
            "out-1",
        )
        if first.kind != "failed":
            raise Broken(f"the first try was {first.json}")
        c.start(*gateways)
        c.accepting()
        second = trader.attempt("withdraw", 25, "USDC", "--request-id", "out-1")
        print(second.code, second.message or {key: second[key] for key in ("payee", "repeated")})
        check(
            second.code or second["payee"] != trader.account,
            "`withdraw 25 USDC` with no --to paid the first account, which made the deposit, with repeated: false",
        )
        return "the first account was not paid"


main(scenario)
