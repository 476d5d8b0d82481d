"""After a `replace` is done, the old order must trade no more, also if another device placed it."""

from lib import *

CONTROL = sys.argv[1:] == ["control"]


def scenario():
    with cluster("2s") as c:
        desk, *takers = c.funded(
            desk="1000 ETH 50 FEE", one="500000 USDC 50 FEE", two="500000 USDC 50 FEE"
        )
        phone, takers = (
            desk if CONTROL else desk.restored("phone"),
            [Daemon(taker) for taker in takers],
        )
        nibbles = [
            lambda taker=taker: taker.post(
                "/orders",
                False,
                market="ETH/USDC",
                side="buy",
                amount="0.001",
                price="2000",
                ioc=True,
            )
            for taker in takers
        ]
        end, tries, done = time.monotonic() + 150, 0, 0
        while time.monotonic() < end and not problems and tries < 80:
            tries += 1
            old = until(
                lambda: desk.attempt("sell", 1, "ETH/USDC", "--price", 2000).json.get("id"),
                "order",
                60,
                1,
            )
            with meanwhile(nibbles[0], 0.02), meanwhile(nibbles[1], 0.03):
                time.sleep(0.2)
                moved = phone.attempt("replace", old, "--price", 2100)
            if moved.code == 0:
                done += 1
                book = takers[0].get("/book?market=ETH/USDC")["ask"]
                if book == "2000":
                    sold = takers[0].post(
                        "/orders", market="ETH/USDC", side="buy", amount="2", price="2100", ioc=True
                    )
                    print("replace:", moved.json)
                    check(
                        False,
                        f"try {tries}: `replace` was done and said that it ended {moved['ended_orders']}, but both orders stayed: "
                        f"an order of 1 ETH then sold {[(f['base']['amount'], f['price']) for f in sold['fills']]}",
                    )
            desk("cancel", "--all")
        return f"{done} of {tries} replacements were done, and each ended the old order"


main(scenario)
