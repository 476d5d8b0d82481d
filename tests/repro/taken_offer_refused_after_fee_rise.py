"""Any folder of the phrase recognizes an offer by its request id, and `refused` means that a request never takes effect. Alice's offer is taken, and the fee then rises. Her second device repeats the request, and takes a new id if it is refused, as the documents advise. She must sell 1 ETH once. In the control the fee stays."""

from clients_common import *


def scenario():
    with cluster("500ms", *SMALL) as c:
        alice, bob = c.funded(alice="10 ETH 5 FEE", bob="9000 USDC 5 FEE")

        def offer(wallet, id):
            file = c.scratch / f"{wallet.dir.name}-{id}.json"
            swap = ("--give", 1, "ETH", "--get", 2000, "USDC")
            return wallet.attempt("offer", *swap, "--out", file, "--request-id", id), file

        bob("accept", offer(alice, "sale")[1])
        CONTROL or c.operator("set-fee", "0.001")
        c.blocks(60)

        laptop = alice.restored("laptop")
        again, _ = offer(laptop, "sale")
        check(
            not again.code, f"the offer was taken, and its repeat is {again.kind}: {again.message}"
        )
        if again.kind == "refused":
            c.accepting()
            bob("accept", offer(laptop, "sale-2")[1])
        sold = 10 - laptop.held()["ETH"]
        check(sold == 1, f"an owner who followed the refusal sold {sold} ETH")
        return "the repeat reported the first offer"


main(scenario)
