"""One flipped bit in the log of immediate orders must not make their request ids trade again."""

from lib import *

CONTROL = sys.argv[1:] == ["control"]
ORDER = {"market": "ETH/USDC", "side": "buy", "amount": "1", "price": "2000", "ioc": True}


def scenario():
    with cluster("2s") as c:
        maker, taker = c.funded(maker="50 ETH 5 FEE", taker="50000 USDC 5 FEE")
        maker("sell", 40, "ETH/USDC", "--price", 2000)
        bot = Daemon(taker)
        for n in range(5):
            bot.post("/orders", request_id=f"hedge-{n}", **ORDER)
        bot.child.terminate()
        bot.child.wait()
        log = max(taker.dir.glob("immediate-*"), key=lambda file: file.stat().st_size)
        data = bytearray(log.read_bytes())
        data[50] ^= not CONTROL
        log.write_bytes(data)
        try:
            bot = Daemon(taker)
        except Broken as error:
            return f"the damage is named: {error}"
        print(
            len(data),
            "bytes became",
            log.stat().st_size,
            "and the daemon said",
            repr(bot.log.read_text()),
        )
        print(
            [
                bot.post("/orders", False, request_id=f"hedge-{n}", **ORDER).json.get("repeated")
                for n in range(5)
            ]
        )
        held = taker.held()["ETH"]
        check(held == 5, f"5 request ids for 1 ETH each bought {held} ETH")
        return "each traded once"


main(scenario)
