"""`cancel --all` refuses the calls that were waiting, and an order is never placed after its deadline. An order waits for 12 s in the socket of a paused daemon, the owner cancels all, and the bot then sends another request on the same connection. The order must not be placed. In the control no second request follows."""

from clients_common import *


def scenario():
    with cluster("1s", *SMALL) as c:
        owner, taker = c.funded(owner="10 ETH 5 FEE", taker="90000 USDC 5 FEE")
        other = owner.restored("other")
        bot, taker = Daemon(owner), Daemon(taker)
        head = f"HTTP/1.1\r\nHost: 127.0.0.1\r\nAuthorization: Bearer {bot.token}\r\n"
        body = json.dumps(
            {"request_id": "1", "market": MARKET, "side": "sell", "amount": "1", "price": "2000"}
        )
        link = socket.create_connection(("127.0.0.1", bot.port), 30)
        time.sleep(1)
        with paused(bot.child):
            time.sleep(0.1)
            link.sendall(f"POST /orders {head}Content-Length: {len(body)}\r\n\r\n{body}".encode())
            time.sleep(12)
            other("cancel", "--all")
            time.sleep(1)
            CONTROL or link.sendall(f"GET /markets {head}\r\n".encode())
            time.sleep(0.2)
        status = link.makefile().readline().split()[1]
        filled = take(taker, "buy", 1, 2000)["filled"]
        check(
            filled == "0",
            f"an order that came 12 s before a cancel of all got {status} after it, and sold {filled} ETH",
        )
        return "the waiting order was not placed"


main(scenario)
