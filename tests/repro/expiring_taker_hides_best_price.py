"""A taker buys at a worse price while a better ask rests, because an order that is about to expire has reserved that ask.

Asks rest at 2000, 2003 and 2100, and a stop buys at 2003 once the best ask rises. While the sequencers take 0.8 s over an
entry, the ask at 2000 is cancelled, and a market order comes. The exchange matches the stop with the ask at 2003, and
sends the taker on to 2100. The stop has expired when the log gets to its fill, so the ask at 2003 has not traded.

With `control`, the stop expires a minute later, and buys that ask.
"""

from lib import *

CONTROL = "control" in sys.argv[1:]
ROUNDS, LIFE_S = 3, 7


def answer(link):
    reply = link.getresponse()
    return Result(0 if reply.status == 200 else reply.status, reply.read().decode(), "")


def scenario():
    with cluster("1s", "--sequencers", 1) as c:
        rich = "1000000 USDC 10 FEE"
        wallets = c.funded(maker="1000 ETH 10 FEE", stopper=rich, taker=rich)
        maker, stopper, taker = map(Daemon, wallets)
        (sequencer,) = c.nodes("sequencer")
        one = {"market": "ETH/USDC", "amount": "1"}

        def send(daemon, path, **body):
            link = daemon.send("POST", path, body | {"request_id": uuid.uuid4().hex})
            time.sleep(0.1)
            return link

        for _ in range(ROUNDS):
            first, best, _ = (
                maker.post("/orders", **one, side="sell", price=it)["id"]
                for it in ("2000", "2003", "2100")
            )
            taker.post("/orders", **one, side="buy", price="1000", ioc=True)
            deadline, life = time.time() + LIFE_S, f"{LIFE_S + 60 * CONTROL}s"
            stopper.post("/orders", **one, side="buy", stop="2001", price="2003", expires=life)
            time.sleep(max(0, deadline - 0.6 - time.time()))
            c.pause(sequencer)
            calls = [
                send(maker, "/cancel", id=first),
                send(taker, "/orders", **one, side="buy", price="2100", ioc=True),
            ]
            time.sleep(max(0, deadline + 0.2 - time.time()))
            c.resume()
            bought = [answer(it) for it in calls][-1]
            time.sleep(1)
            ask = maker.get(f"/orders/{best}")
            prices = [it["price"] for it in bought.json.get("fills", [])]
            if not check(
                "2100" not in prices or ask["filled"] != "0",
                f"the taker bought at {prices}, and the ask at 2003 is {ask['status']} with {ask['filled']} filled",
            ):
                return
            for daemon in maker, stopper:
                daemon.post("/cancel", all=True)
        return f"the taker never passed the best ask, in {ROUNDS} rounds"


main(scenario)
