"""A bot keeps 100 immediate orders on their way on one connection, for 5 s. None that is answered within a second may miss its deadline. The control keeps 4."""

from collections import deque

from orders_market import *


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        (bot,) = map(Daemon, c.funded(bot="1000 ETH 100 FEE"))
        c.accepting()
        link = socket.create_connection(("127.0.0.1", bot.port))
        answers, sent, missed = link.makefile("rb"), deque(), 0
        sale = {"market": "ETH/USDC", "side": "sell", "amount": "0.1", "price": "9000", "ioc": True}
        end = time.monotonic() + 5
        while time.monotonic() < end:
            body = json.dumps(sale | {"request_id": uuid.uuid4().hex})
            sent.append(time.monotonic())
            link.sendall(
                f"POST /orders HTTP/1.1\r\nHost: 127.0.0.1:{bot.port}\r\n"
                f"Authorization: Bearer {bot.token}\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode()
            )
            if len(sent) == (4 if CONTROL else 100):
                status = int(answers.readline().split()[1])
                answers.read(int(http.client.parse_headers(answers)["content-length"]))
                missed += time.monotonic() - sent.popleft() < 1 and status in (503, 504)
        check(not missed, f"{missed} orders missed their deadlines within a second")
        return "no order was failed early"


main(scenario)
