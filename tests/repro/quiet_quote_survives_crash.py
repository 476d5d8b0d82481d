"""A daemon that starts after a crash must end every quote that the last one left, however many calls it had taken."""

from lib import *

CALLS, LINKS = (2_000 if sys.argv[1:] == ["control"] else 201_000), 8


def requote(bot, name, count):
    """Moves one bid between two prices, with calls in a pipeline."""
    link = socket.create_connection(("127.0.0.1", bot.port))
    stream = link.makefile("rb")

    def request(number):
        bid = ask(1000 + number % 2, "0.01", name, side="buy", limit="1001")
        body = json.dumps({"request_id": f"{name} {number}", "set": [bid]})
        return (
            f"POST /quotes HTTP/1.1\r\nHost: 127.0.0.1\r\nAuthorization: Bearer {bot.token}\r\n"
            f"Content-Length: {len(body)}\r\n\r\n{body}"
        ).encode()

    for first in range(0, count, 50):
        link.sendall(b"".join(map(request, range(first, first + 50))))
        for _ in range(50):
            size = 0
            while (line := stream.readline()).strip():
                size = int(line[15:]) if line.lower().startswith(b"content-length:") else size
            stream.read(size)


def scenario():
    with cluster("2s", "--exchange-members", 1, "--sequencers", 1) as c:
        maker, taker = c.funded(maker="10 ETH 5000 USDC 20 FEE", taker="50000 USDC 5 FEE")
        bot, began, names = Daemon(maker), time.monotonic(), [f"bid {n}" for n in range(4 * LINKS)]
        bot.quote(
            ask(2000, expires="30m"),
            *(ask(1000, "0.01", name, side="buy", limit="1001") for name in names),
        )
        threads = [
            threading.Thread(
                target=requote, args=(bot, name, CALLS // len(names) + 50), daemon=True
            )
            for name in names
        ]
        [thread.start() for thread in threads]
        [thread.join(max(0, began + 280 - time.monotonic())) for thread in threads]
        if any(thread.is_alive() for thread in threads):
            raise Broken("the calls took too long")
        print(f"{CALLS} calls in {time.monotonic() - began:.0f} s")
        bot.kill()
        bot = Daemon(maker)
        time.sleep(3)
        listed, ended = bot.get("/quotes"), bot.call("DELETE", "/quotes")
        book = taker("book", "ETH/USDC")
        print(
            "GET /quotes:",
            listed.json,
            "| DELETE /quotes:",
            ended.json,
            "| bid, ask:",
            book["bid"],
            book["ask"],
        )
        bought = taker("buy", 1, "ETH/USDC", "--price", 2000, "--ioc")["filled"]
        check(
            bought == "0",
            f"after the restart and DELETE /quotes, GET /quotes lists {len(listed['quotes'])}, but the old ask sold {bought} ETH",
        )
        return "the restart ended every quote"


main(scenario)
