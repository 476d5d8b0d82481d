"""A quote has had nearly half of its `expires`, and its move then waits for the wallet's disk. It must have half left after that wait."""

from faulty import *
from patient import *

LIFETIME_S, AGE_S, HANG_S = 10, 4, 4


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        (maker,), reader = c.funded(maker="10 ETH 5 FEE"), Daemon(c.wallet("reader"))
        setting = lambda price: ask(price, limit="1900", expires=f"{LIFETIME_S}s")
        with Disk(maker.dir, 64, ext4=True) as disk:
            bot = Daemon(maker)
            quoted(bot, setting(2000))
            time.sleep(AGE_S)
            disk.freeze()
            sent = time.monotonic()
            call = bot.send("POST", "/quotes", {"request_id": "move", "set": [setting(1980)]})
            time.sleep(HANG_S)
            disk.thaw()
            told = json.load(call.getresponse())
            if [result["outcome"] for result in told.get("results", [])] != ["done"]:
                raise Broken(f"the move gave {told}")
            best = lambda: reader.get("/book?market=ETH/USDC")["ask"]
            check(
                within(LIFETIME_S, lambda: best() == "1980"),
                "the setting was done, and never stood",
            )
            until(lambda: not best(), "end of the quote")
            stood = time.monotonic() - sent
            check(
                stood >= HANG_S + LIFETIME_S / 2,
                f"a setting for {LIFETIME_S} s stood for {stood:.1f} s",
            )
            bot.kill()
        return "the setting kept half of its time"


private_mounts()
main(scenario)
