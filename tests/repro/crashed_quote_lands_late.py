"""A quote that a crashed daemon had on its way does not stand after the next one has started and DELETE /quotes has succeeded.

A relay stalls the old connection, and later delivers what it holds at the pace at which it came. With `control` it does so before the restart.
"""

import queue

from cuttable import *
from taking import take


class Stalling(Link):
    def __init__(self, target):
        self.gates = []
        super().__init__(target)

    def pump(self, source, sink):
        gate, held = threading.Event(), queue.Queue()
        gate.set()
        self.gates.append(gate)

        def deliver():
            last = None
            try:
                while True:
                    at, data = held.get()
                    if not gate.is_set() or last:
                        gate.wait()
                        time.sleep(min(0.1, at - (last or at)))
                        last = at
                    if not data:
                        break
                    sink.sendall(data)
            except OSError:
                pass
            time.sleep(0.1)
            self.close(source, sink)

        threading.Thread(target=deliver, daemon=True).start()
        try:
            while data := source.recv(1 << 16):
                held.put((time.monotonic(), data))
        except OSError:
            pass
        held.put((time.monotonic(), b""))


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        maker, taker = c.funded(maker="20 ETH 5 FEE", taker="50000 USDC 5 FEE")
        (node,) = c.nodes("exchange")
        link = Stalling(address(node))
        via = ("--exchange", node["url"].replace(address(node), link.address))
        bot = Daemon(maker, *via)
        until(lambda: not bot.quote(ask(2100), must=False).refusals, "quote")
        bot.post("/quotes", cancel=["ask"])
        stalled = list(link.gates)
        [gate.clear() for gate in stalled]
        call = bot.send("POST", "/quotes", {"request_id": "last", "set": [ask(2000)]})
        time.sleep(0.5)
        if taker("book", "ETH/USDC")["ask"]:
            raise Broken("the daemon went round the relay")
        bot.kill()
        call.close()
        if "control" in sys.argv:
            [gate.set() for gate in stalled]
            time.sleep(1)
        bot = Daemon(maker, *via)
        bot.call("DELETE", "/quotes")
        [gate.set() for gate in stalled]
        time.sleep(5)
        print(bot.call("DELETE", "/quotes").json, bot.get("/quotes").json, bot.get("/orders").json)
        bought = take(taker)
        check(
            bought == "0",
            f"after the restart and two DELETE /quotes, the unlisted quote sold {bought} ETH",
        )
        return "nothing stood"


main(scenario)
