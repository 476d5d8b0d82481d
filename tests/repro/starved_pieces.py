"""With the post limit equal to a block's capacity, one small ledger call in each block must not keep a receipted trade from settling."""

from lib import *

LIMIT = 64 << 10
is_control = "control" in sys.argv


def scenario():
    with cluster("1s", "--exchanges", 0) as c:
        alice, bob = c.funded(alice="5 ETH 1 FEE", bob="9000 USDC 1 FEE")
        others = [c.wallet(f"other{n}") for n in range(3)]
        c.settle(alice, bob)
        c.ledger("set", "--max-post-bytes", LIMIT, "--max-block-bytes", LIMIT)
        going = [not is_control]

        def use_ledger(wallet):
            while going[0]:
                wallet.attempt("faucet", 1, "USDC")

        users = [
            threading.Thread(target=use_ledger, args=(wallet,), daemon=True) for wallet in others
        ]
        for user in users:
            user.start()
            time.sleep(0.33)
        try:
            offer = c.scratch / "offer"
            alice("offer", "--give", 1, "ETH", "--get", 3000, "USDC", "--out", offer)
            taken = bob.attempt("accept", offer)
            if taken.code:
                return f"the trade was refused: {taken.message}"
            receipt = bob.history("trade")[-1]["receipt"]
            standing = lambda: veil("receipt", "--cluster", c.dir, receipt).json
            within(90, lambda: standing()["status"] in ("final", "late"), 1)
            found, ledger = standing(), c.ledger("status")
        finally:
            going[0] = False
            [user.join() for user in users]
        print(found, ledger)
        check(
            found["status"] == "final",
            f"the receipt is {found['status']} at block {ledger['height']}, and its deadline was block {found['deadline']}: "
            f"no full piece gets into a block that holds any other call",
        )
        return "the trade settled in time"


main(scenario)
