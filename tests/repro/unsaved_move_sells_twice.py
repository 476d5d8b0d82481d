"""A setting that got 504 because the wallet's disk was full sells its amount once, also if it is repeated after a restart.

The daemon is killed, or with `stop` stopped in order a little later.
"""

from faulty import *

# Without a limit each setting is signed anew.
LIMIT = {} if CONTROL else {"limit": "1900"}


def scenario():
    with cluster() as c:
        maker, taker = c.funded(maker="20 ETH 5 FEE", taker="50000 USDC 5 FEE")
        with Disk(maker.dir, 16) as disk:
            bot = Daemon(maker)
            bot.quote(ask(2000, **LIMIT))
            disk.fill()
            # The log can still grow to the end of its page.
            for price in range(1999, 1900, -1):
                first = bot.quote(ask(price, **LIMIT), request_id=str(price), must=False)
                if first.code:
                    break
            if first.code not in (503, 504):
                raise Broken(f"the call gave {first.code}")
            if "stop" in sys.argv:
                time.sleep(2)
            else:
                bot.kill()
            before = Decimal(taker("buy", 1, "ETH/USDC", "--price", price, "--ioc")["filled"])
            bot.child.terminate()
            bot.child.wait(20)
            disk.free()

            bot = Daemon(maker)
            again = bot.quote(ask(price, **LIMIT), request_id=str(price), must=False)
            print("first:", first.code, first.message, "| repeat:", again.out)
            taker("buy", 1, "ETH/USDC", "--price", price, "--ioc")
            sold = sum(
                Decimal(row["got_amount"])
                for row in taker.history("trade")
                if row["price"] == str(price)
            )
            check(
                sold <= 1,
                f"one request id set an ask of 1 ETH at {price}, and it sold {sold} ETH at that price",
            )
            (result,) = again["results"]
            check(
                result["outcome"] == "done" or not before,
                f"the repeat says `refused`, though the setting had sold {before} ETH",
            )
            bot.kill()
        return f"it sold {sold} ETH"


private_mounts()
main(scenario)
