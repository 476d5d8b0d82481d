"""A reorg drops a transfer, another device uses the account, and the first is next run 7,200 blocks later. It must pay then, or stop saying `done`."""

from books import *

IDLE_BLOCKS = 100 if sys.argv[1:] == ["control"] else 7250


def scenario():
    # The nodes' clocks run fast only to make the day pass. Nothing here has a deadline, and the wallets' clock is true.
    library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None)
    if not library:
        raise Broken("libfaketime is missing")
    ENV.update(LD_PRELOAD=str(library), FAKETIME="+0 x8")
    with cluster("200ms", "--exchanges", 0, "--sequencers", 1) as c:
        del ENV["LD_PRELOAD"]
        ledgers, laptop, shop = c.nodes("ledger"), c.wallet("laptop"), c.wallet("shop")
        height = lambda: c.ledger("status")["height"]
        paid = lambda: amounts(bare(shop, "balance", ledger=ledgers)["ledger_balances"]).get(
            "USDC", 0
        )
        laptop("faucet", 1000, "USDC", "--wait")
        phone = laptop.restored("phone")
        c.ledger("set", "--reorg-rate", "0.5")
        for sent in range(1, 60):
            pay = ("transfer", 10, "USDC", "--to", shop.account, "--request-id", f"invoice-{sent}")
            bare(laptop, *pay, ledger=ledgers)
            c.blocks(8)
            if paid() < 10 * sent:
                break
        else:
            raise Broken("no reorg dropped a transfer")
        c.ledger("set", "--reorg-rate", "0")
        bare(phone, "faucet", 1, "ETH", "--wait", ledger=ledgers)
        goal = height() + IDLE_BLOCKS
        while (left := goal - height()) > 0:
            c.blocks(min(left, 500))
        looked = bare(laptop, "balance", ledger=ledgers)
        again = bare(laptop, *pay, "--wait", ledger=ledgers, must=False)
        c.blocks(10)
        print(
            "balance said:",
            looked.err,
            "| the rerun:",
            again.code,
            again.json.get("usable"),
            again.json.get("warnings"),
        )
        check(
            again.code == 1 or paid() == 10 * sent,
            f"{sent} transfers of 10 USDC are done, a rerun of the last with --wait agrees, and the shop has {paid()} USDC",
        )
        return "the dropped transfer was sent again"


main(scenario)
