"""Under VEIL_OLD (0.5.0), a withdrawal's link to the gateway fails as it is sent, so it is `unknown`. Both folders are upgraded, and the second repeats its request id.
The first folder's next `balance` must not pay it again."""

import lib
from books import *
from tampering import Gateway

CONTROL = sys.argv[1:] == ["control"]  # The link works.


def scenario():
    lib.VEIL = os.environ["VEIL_OLD"]
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        lib.VEIL = os.environ["VEIL_OLD"]
        laptop, maker = c.funded(laptop="1 ETH 1 FEE", maker="5000 USDC 1 FEE")
        supplier, standby = c.wallet("supplier"), laptop.restored("standby")
        maker("buy", 1, "ETH/USDC", "--price", 2000)
        laptop("sell", 1, "ETH/USDC", "--price", 2000)
        request = ("withdraw", 100, "USDC", "--to", supplier.account, "--request-id", "bill-7")
        sent = []

        def submit(requests):
            """The move gets through. The link breaks before the withdrawal does."""
            for message in filter(None, requests):
                sent.append(message)
                if len(sent) > 1 and not CONTROL:
                    link.server.stop(0)
                    return
                yield link.pass_on(message)

        link = Gateway(c, submit)
        c.servers.append(link.server)
        nodes = {"ledger": c.nodes("ledger"), "gateway": [{"url": link.url}]}
        first = bare(laptop, *request, must=False, **nodes)
        lib.VEIL = VEIL
        if first.code != (0 if CONTROL else 3):
            raise Broken(f"the first run gave {first.code}: {first.message}")

        c.down(), c.up(), c.operator("upgrade")
        second = standby(*request)
        laptop("balance")
        c.settle(laptop, standby)
        paid = on_ledger(supplier, "USDC")
        check(
            paid == 100,
            f"one request id for 100 USDC paid the supplier {paid} USDC: the first folder exited "
            f"{first.code}, the second was {second['outcome']}, and the first then ran only `balance`",
        )
        return "the request was paid once"


main(scenario)
