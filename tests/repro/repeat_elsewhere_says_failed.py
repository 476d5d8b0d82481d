"""A command is killed while its order is on the way. A daemon and another folder then repeat its request id in an overload.

Neither may say `failed`, as the order then opens. An id that is known to be new must still fail at once.
"""

from losing import *

CONTROL = sys.argv[1:] == ["control"]  # The exchange is not overloaded.
NEVER_NANOS = 10**18


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        (wallet,) = c.funded(wallet="5 ETH 5 FEE")
        phone, server = wallet.restored("phone"), wallet.restored("server")
        sale = ("sell", 1, "ETH/USDC", "--price", 2000, "--request-id", "ask")
        terms = {"market": "ETH/USDC", "side": "sell", "amount": "1", "price": "2000"}
        link = Lossy(c)
        link.lose(wallet, *sale)
        if not CONTROL:
            link.spacing_nanos = NEVER_NANOS
            daemon = Daemon(server, *link.flags)
            repeats = {
                "another folder": phone.attempt(*sale, *link.flags),
                "a daemon": daemon.post("/orders", False, request_id="ask", **terms),
            }
            for who, told in repeats.items():
                said = told["outcome"], told["error"]["code"]
                check(said == ("unknown", "busy"), f"{who} answered the repeat with {said}")
            told = daemon.post("/orders", False, {"Veil-First-Attempt": "true"}, **terms)
            said = told["outcome"], told["error"]["code"], told["error"]["moves"]
            check(said == ("failed", "busy", []), f"a new id was answered with {said}")
        link.deliver()
        until(lambda: phone.attempt(*sale).code == 0, "order", 60, 1)
        placed = len(wallet("orders")["orders"])
        check(placed == 1, f"one request placed {placed} orders")
        return "no repeat said `failed` of an order that then opened"


main(scenario)
