"""One client at one address, within the default rates, bars ids that nobody uses. It has one order worth 2 USDC. Another trader must still be able to set a cancel timer, cancel one market's orders, and get a final answer for an order that is declined.

The control only reads the same ids. The sequencer needs about 3 GB of memory."""

import itertools

import grpc

from trading import *

CONTROL = "control" in sys.argv[1:]
ASK, IDS, SECONDS = b"\3" if CONTROL else b"\5", 256, 90
UNDECIDED = 4


def scenario():
    with cluster("2s", "--sequencers", 1, "--exchange-members", 1) as c:
        wallets = c.funded(stranger="1 ETH 1 FEE", victim="10 ETH 10 FEE")
        chain, numbers = chain_id(c), itertools.count(1)
        key, victim = trader_key(wallets[0].phrase, chain), Daemon(wallets[1])
        terms = {"market": "ETH/USDC", "side": "sell", "amount": "1", "price": "2000"}
        wallets[0]("sell", "0.001", "ETH/USDC", "--price", 2100)
        order = victim.post("/orders", **terms)["id"]
        gateway = channel(c, c.nodes("gateway")[0]).unary_stream("/veil.v1.gateway.Gateway/AskLog")
        stream, pid = Stream(c, c.leader("exchange"), chain, key), c.leader("sequencer")["pid"]
        began, sent, full_at, done = time.monotonic(), Counter(), {}, threading.Event()
        undecided = bytes([UNDECIDED]) + bytes(key.verify_key)

        def request(*domains):
            n = next(numbers)
            ids = b"".join(uint(n * IDS + i, 64) for i in range(IDS))
            body = bytes(key.verify_key) + bytes(16) + uint(n, 64) + ASK + uint(IDS, 32) + ids
            return body + b"".join(key.sign(tagged(it, chain, body)).signature for it in domains)

        def hear(way, replies):
            try:
                for reply in replies:
                    if undecided in reply:
                        full_at.setdefault(way, (round(time.monotonic() - began), sent[way]))
            except grpc.RpcError as error:
                sent[way, error.code().name] += 1

        def through_gateway():
            calls = [
                gateway(
                    encode([(1, request("veil/order-request", "veil/order-request-pass"))]),
                    timeout=20,
                )
                for _ in range(8)
            ]
            for call in calls:
                hear("gateway", call)

        def through_exchange():
            stream.send(*(REQUEST + request("veil/order-request") for _ in range(8)))

        def keep(way, send):
            """45,000 ids a second."""
            while not done.is_set() and time.monotonic() < began + SECONDS:
                send()
                sent[way] += 8 * IDS
                time.sleep(max(0, began + sent[way] / 45_000 - time.monotonic()))

        jobs = [
            (hear, "exchange", stream.replies),
            (keep, "gateway", through_gateway),
            (keep, "exchange", through_exchange),
        ]
        for job, *args in jobs:
            threading.Thread(target=job, args=args, daemon=True).start()
        within(58, lambda: len(full_at) == 2)
        print("full after (s, ids):", full_at, dict(sent))
        calls = {
            "a sound order": lambda: victim.post("/orders", False, **terms),
            "an order below the least value": lambda: victim.post(
                "/orders", False, **terms | {"amount": "0.0001"}
            ),
            "a new timer": lambda: victim.call(
                "POST", "/cancel-after", {"after": "1h"}, must=False
            ),
            "cancelling one market": lambda: victim.post(
                "/cancel", False, all=True, market="ETH/USDC"
            ),
            "a later order": lambda: victim.post("/orders", False, **terms),
        }
        for what, call in calls.items():
            at, answer = time.monotonic(), call()
            print(
                f"{what}: {answer.code or 200} after {time.monotonic() - at:.1f} s",
                answer.message[:200],
            )
            check(answer.code in (0, 409), f"{what} gave {answer.code}: {answer.message}")
        print("the first order is", victim.get(f"/orders/{order}")["status"])
        print(
            full_at,
            dict(sent),
            Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0],
            "KiB",
        )
        done.set()
        stream.close()
        return "one client's marks leave room for others"


main(scenario)
