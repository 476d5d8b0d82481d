"""Two devices on one phrase pay different invoices of 10 USDC to one account, at the same moment or around a reorg. Each `done` must pay 10 USDC."""

from books import *

CONTROL = sys.argv[1:] == ["control"]


def scenario():
    with cluster("2s", "--exchanges", 0, "--sequencers", 1) as c:
        laptop = c.wallet("laptop")
        laptop("faucet", 1000, "USDC", "--wait")
        c.blocks(4)
        phone, sent = laptop.restored("phone"), []

        def start(device, shop):
            line = (
                "transfer",
                10,
                "USDC",
                "--to",
                shop.account,
                "--request-id",
                f"invoice-{len(sent)}",
            )
            sent.append((device, shop, line))
            return device.spawn(*line)

        def compare(shop, how):
            for _ in range(2):
                laptop("balance"), phone("balance"), c.blocks(5)
            ends = [
                device.attempt(*line, "--wait") for device, payee, line in sent if payee is shop
            ]
            done, paid = sum(10 for end in ends if end.code == 0), on_ledger(shop, "USDC")
            check(
                paid == done,
                f"{how}: {done // 10} transfers of 10 USDC are done and final, and the shop has {paid} USDC",
            )

        shop = c.wallet("shop")
        for _ in range(20):
            first = start(laptop, shop)
            if CONTROL:
                first.wait()
            finish(start(phone, shop)), finish(first)
        compare(shop, "started together, with no fault")

        shop = c.wallet("other-shop")
        finish(start(laptop, shop))
        if not CONTROL:
            c.reorg(2)
        finish(start(phone, shop))
        compare(shop, "one after the other, with a reorg between")
        return "each transfer that was called done was paid"


main(scenario)
