"""An immediate order whose daemon died before the answer trades once, even if the exchange forgets it."""

import contextlib

from lib import *

CONTROL = sys.argv[1:] == ["control"]  # The second device does nothing.
ORDER = {"market": "ETH/USDC", "side": "buy", "amount": "1", "price": "2000", "ioc": True}
# Only an order with this many links makes the daemon send so much without waiting for an answer.
LINKS, ORDER_BYTES = 64, 6000


class AnswerEater:
    """A relay to the exchange that passes nothing back once an order has gone through."""

    def __init__(self, url):
        address = url.split("@")[1].split("/")[0]
        host, port = address.split(":")
        self.target, self.listener = (host, int(port)), socket.create_server((host, 0))
        self.url = url.replace(address, f"{host}:{self.listener.getsockname()[1]}")
        self.has_order = threading.Event()
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        while True:
            near, far, sent = self.listener.accept()[0], socket.create_connection(self.target), [0]
            for way in (self.up, self.down):
                threading.Thread(target=way, args=(near, far, sent), daemon=True).start()

    def up(self, near, far, sent):
        with contextlib.suppress(OSError):
            while data := near.recv(1 << 16):
                sent[0] += len(data)
                if sent[0] > ORDER_BYTES:
                    self.has_order.set()
                far.sendall(data)
        far.close()

    def down(self, near, far, sent):
        with contextlib.suppress(OSError):
            while (data := far.recv(1 << 16)) and not self.has_order.is_set():
                sent[0] = 0
                near.sendall(data)


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        maker, taker = c.funded(maker="200 ETH 5 FEE", taker="500000 USDC 50 FEE")
        phone, (exchange,) = taker.restored("phone"), c.nodes("exchange")

        def ask():
            sale = ("sell", 10, "ETH/USDC", "--price", 2000)
            until(lambda: maker.attempt(*sale).code == 0, "an ask", 60, 1)

        def sold():
            return 200 - maker.held()["ETH"]

        def outcome(bot, order):
            answer = bot.call("POST", "/orders", order, False)
            return answer.code in (0, 409) and answer

        ask()
        for turn, forgets in (1, False), (2, True):
            order = ORDER | {"request_id": f"hedge-{turn}", "fills": LINKS}
            relay = AnswerEater(exchange["url"])
            bot = Daemon(taker, "--exchange", relay.url)
            c.accepting()
            call = bot.send("POST", "/orders", order)
            until(relay.has_order.is_set, "order on its way")
            until(lambda turn=turn: sold() == turn, "fill")
            bot.kill()
            with contextlib.suppress(OSError, http.client.HTTPException):
                if call.getresponse().status == 200:
                    raise Broken("the order had its answer")
            if forgets:
                if not CONTROL:  # Its owner makes sure that nothing of the dead bot is left.
                    until(lambda: phone.attempt("revoke", "--all").code == 0, "revocation", 60, 1)
                c.settle(phone)
                # A busy exchange forgets an order within a minute. Here its disk is lost.
                c.kill(exchange)
                shutil.rmtree(c.dir / exchange["name"] / "data")
                c.start(exchange)
                ask()
            bot = Daemon(taker)
            again = until(lambda bot=bot, order=order: outcome(bot, order), "outcome", 60, 1)
            got = (again.code, again.json.get("filled"), again.json.get("repeated"), sold())
            check(got == (0, "1", True, turn), f"code, filled, repeated and ETH sold are {got}")
            bot.kill()
        return "each traded once"


main(scenario)
