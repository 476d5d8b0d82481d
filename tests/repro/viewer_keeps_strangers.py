"""A watching folder has adopted strangers' accounts under VEIL_OLD, which is 0.5.0. This release must drop them, and keep the owner's."""

from books import *
from fleet import OLD, lib, use

PAYEES = 16
ROUNDS = 6


def scenario():
    new = lib.VEIL
    use(OLD)
    with cluster("1s", "--exchanges", 0, "--sequencers", 1) as c:
        shop, stranger = c.funded(shop="100 USDC 1 FEE", stranger="1000000 USDC 1 FEE")
        books = Wallet(c, "books")
        books("watch", stdin=shop("view-key")["view_key"])
        bot = Daemon(stranger)
        for _ in range(ROUNDS):
            shop("withdraw", 1, "USDC")
            for _ in range(PAYEES):
                bot.post("/withdraw", amount="1000", asset="USDC")
        c.settle(stranger, shop)
        if books.held("ledger_balances") == {"USDC": ROUNDS}:
            raise Broken("the old release adopted no account")

        use(new)
        for _ in range(2):
            seen = books.held("ledger_balances")
            check(seen == {"USDC": ROUNDS}, f"the viewer shows {show(seen)} on the ledger")
        check(len(rows_of(books)) == len(rows_of(shop)), "the viewer has strangers' rows")
        use(OLD)
        return "the viewer has only the shop's accounts"


main(scenario)
