"""On a quiet chain, a withdrawal must not share a batch with the move that spent an offer's note, whichever device made that."""

from books import *


def scenario():
    with cluster("3s", "--exchanges", 0, "--sequencers", 1) as c:
        (laptop,) = c.funded(laptop="100 USDC 1 FEE")
        phone, file = laptop.restored("phone"), c.scratch / "offer.json"
        laptop("offer", "--give", 60, "USDC", "--get", 1, "ETH", "--out", file)
        laptop("revoke", file)
        phone("withdraw", 100, "USDC")
        rows = rows_of(phone)
        (paid,) = (row["batch"] for row in rows if row["kind"] == "withdrawal")
        moved = [row["batch"] for row in rows if row["kind"] == "move"]
        check(moved[1] < paid, f"the offer's note was spent in batch {paid}, with the withdrawal")
        return "the withdrawal waited for a later batch"


main(scenario)
