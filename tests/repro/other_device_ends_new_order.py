"""One device places an order while another makes an offer, with funds for only one. If both are `done`, the order must rest."""

import itertools

from losing import *
from tampering import Gateway

CONTROL = sys.argv[1:] == ["control"]  # The laptop finishes first.
M = "ETH/USDC"


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        (laptop,) = c.funded(laptop="5 ETH 5 FEE")
        phone = laptop.restored("phone")
        link = Lossy(c)
        selling = link.start(laptop, "sell", 1, M, "--price", 2000)

        def arrive():
            link.deliver()
            return finish(selling)

        first = arrive() if CONTROL else None
        signed, go = threading.Event(), threading.Event()

        def submit(requests):
            request = next(requests)
            signed.set()
            while not go.wait(0.1):
                yield b""
            yield from gateway.honestly(itertools.chain([request], requests))

        gateway = Gateway(c, submit)
        offer = ("--give", "4.5", "ETH", "--get", 15000, "USDC", "--out", c.scratch / "offer")
        child = phone.spawn("offer", *offer, "--gateway", gateway.url)
        until(lambda: signed.is_set() or child.poll() is not None, "second move")
        first = first or arrive()
        go.set()
        second = finish(child)
        gateway.server.stop(0)
        within(10, lambda: len(laptop("orders")["orders"]) < 2)
        rows = [(it["amount"], it["cause"]) for it in laptop("orders", "--all")["orders"]]
        print(first.code, second.code, second.json.get("warnings"), rows)
        check(first.code or second.code or not any(it[1] for it in rows), f"both were done: {rows}")
        return "no order was lost"


main(scenario)
