"""One trader's concurrent lists of its orders make other clients' reads fail, and swell the sequencers' leader.

A trader has 256 open orders, and asks a gateway for their list 128 times at once, which the default limits allow. Each answer
also holds the rows of the lists before it. Meanwhile another client reads an id 200 times a second.
`control` asks for the same lists one at a time.
"""

import itertools
from concurrent.futures import ThreadPoolExecutor

import grpc

from orders_market import *
from trading import *

ORDERS, LISTS = 256, 128
READ, LIST = b"\3" + uint(1, 32) + uint(7, 64), b"\4" + uint(0, 64)


def request(key, chain, nonce, question):
    body = bytes(key.verify_key) + bytes(16) + uint(nonce, 64) + question
    domains = ("veil/order-request", "veil/order-request-pass")
    return encode(
        [(1, body + b"".join(key.sign(tagged(d, chain, body)).signature for d in domains))]
    )


def peak_mib(node):
    status = Path(f"/proc/{node['pid']}/status").read_text()
    return int(status.split("VmHWM:")[1].split()[0]) // 1024


def scenario():
    with cluster("3s") as c:
        (maker,) = c.funded(maker="500 ETH 10 FEE")
        daemon = Daemon(maker)
        for _ in range(ORDERS):
            place(daemon, "sell", 1, 2000)
        (gateway,), leader, chain = c.nodes("gateway"), c.leader("sequencer"), chain_id(c)
        own, other = trader_key(maker.phrase, chain), SigningKey.generate()
        links = [channel(c, gateway).unary_stream("/veil.v1.gateway.Gateway/AskLog") for _ in "ab"]

        def answers(call):
            """How many answers came, or the error, and how long that took."""
            began = time.monotonic()
            try:
                pages = [each(page, 1)[0] for page in call]
                result = sum(int.from_bytes(page[:4], "little") for page in pages)
            except grpc.RpcError as error:
                result = error.details()
            return result, time.monotonic() - began

        before, listed = peak_mib(leader), []
        readers, nonces = ThreadPoolExecutor(32), itertools.count()

        def read():
            asked = request(other, chain, next(nonces), READ)
            return readers.submit(answers, links[1](asked, timeout=30))

        with meanwhile(read, 0.005) as reads:
            for round in range(8):
                lists = [request(own, chain, round * LISTS + n, LIST) for n in range(LISTS)]
                calls = (links[0](asked, timeout=30) for asked in lists)
                listed += [answers(call)[0] for call in (calls if CONTROL else list(calls))]
                time.sleep(1)
        reads = [it.result() for it in reads]
        print(f"the leader's peak memory went from {before} to {peak_mib(leader)} MiB")
        print(f"the slowest of {len(reads)} other reads took {max(t for _, t in reads):.2f} s")
        most = max([it for it in listed if isinstance(it, int)], default=0)
        check(most <= ORDERS + 1, f"a list of {ORDERS} orders had {most} answers")
        for whose, results in (("lists", listed), ("other reads", [it for it, _ in reads])):
            errors = [it for it in results if isinstance(it, str)]
            check(not errors, f"{len(errors)} of {len(results)} {whose} failed: {errors[:1]}")
    return "concurrent lists get only their own rows, and fail nobody"


main(scenario)
