"""When a feed with cancel on disconnect ends, the daemon refuses the calls that were waiting.

Sales wait for a paused daemon, and its feed then ends, by a closed socket or by a closing frame alone. None may
trade when the daemon wakes. In the control the feed stays open, and they must trade.
"""

from clients_common import *

CLOSING_FRAME = b"\x88\x80\0\0\0\0"


def scenario():
    with cluster("1s", *SMALL) as c:
        bot, maker = map(Daemon, c.funded(bot="900 ETH 50 FEE", maker="900000 USDC 5 FEE"))
        order(maker, "buy", 400, 2000)
        sale = {"market": MARKET, "side": "sell", "amount": "1", "price": "2000"}
        for how in ("socket", "frame") * 3:
            feed = Guard(bot)
            take(bot, "sell", 1, 2000)
            with paused(bot.child):
                time.sleep(0.05)
                bodies = [sale | {"request_id": uuid.uuid4().hex} for _ in range(32)]
                calls = [bot.send("POST", "/orders", body) for body in bodies]
                # The daemon must read all of these before it comes to the feed's end.
                feed.socket.sendall(b"\x8a\x80\0\0\0\0" * 5000)
                if not CONTROL:
                    feed.close() if how == "socket" else feed.socket.sendall(CLOSING_FRAME)
                time.sleep(0.3)
            placed = sum(not answer(call).code for call in calls)
            check(
                placed == (len(calls) if CONTROL else 0),
                f"{placed} of {len(calls)} waiting sales were placed, with the feed's end by {how}",
            )
        return "waiting orders were placed only while their feed was open"


main(scenario)
