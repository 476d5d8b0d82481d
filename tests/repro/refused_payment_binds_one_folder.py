"""A transfer, a deposit and an offer are `refused` for lack of funds. Once there are funds, no other folder may carry them out.
A withdrawal that lacks even the fee must either stay impossible, or not be called `refused`."""

from books import *

CONTROL = sys.argv[1:] == ["control"]  # The first folder repeats them itself.


def scenario():
    with cluster("1s", "--exchanges", 0, "--sequencers", 1) as c:
        payer, poor = c.funded(payer="10 USDC 1 FEE", poor="10 USDC")
        supplier = c.wallet("supplier")
        swap = ("--give", 100, "USDC", "--get", 1, "ETH", "--out", c.scratch / "offer.json")
        requests = [
            (payer, ("transfer", 100, "USDC", "--to", supplier.account, "--request-id", "a")),
            (payer, ("deposit", 100, "USDC", "--request-id", "b")),
            (payer, ("offer", *swap, "--request-id", "c")),
            (poor, ("withdraw", 100, "USDC", "--to", supplier.account, "--request-id", "d")),
        ]
        first = [wallet.attempt(*request).kind for wallet, request in requests]
        if first[:3] != ["refused"] * 3:
            raise Broken(f"the first runs were {first}")
        standbys = {}
        for wallet in (payer, poor):
            wallet("fund", 1000, "USDC")
            wallet("faucet", 1000, "USDC", "--wait")
            standbys[wallet] = wallet if CONTROL else wallet.restored(f"{wallet.dir.name}-standby")
        for (wallet, request), was in zip(requests, first, strict=True):
            again = standbys[wallet].attempt(*request).json["outcome"]
            check(
                (was, again) in (("refused", "refused"), ("failed", "done")),
                f"`{request[0]}` was {was}, and its repeat was {again}",
            )
        return "no refused request took effect"


main(scenario)
