"""Two folders run `fund` under one request id, and the first one's calls are late. The faucet must mint once."""

from withholding import *


def scenario():
    with cluster("500ms", "--exchanges", 0, "--sequencers", 1) as c:
        laptop = c.wallet("laptop")
        phone, request = laptop.restored("phone"), ("fund", 100, "USDC", "--request-id", "start")
        killed_at(laptop, request, 0)
        phone(*request)
        laptop(*request)
        laptop("faucet", 1, "ETH", "--wait")
        held, left = laptop.held().get("USDC"), on_ledger(laptop, "USDC")
        check((held, left) == (100, 0), f"{held} USDC were deposited, and {left} more minted")
        return "the faucet minted once"


main(scenario)
