"""A request whose order stands is not `refused`, also if two folders run it at once."""

from concurrent.futures import ThreadPoolExecutor

from lib import *

CONTROL = sys.argv[1:] == ["control"]


def scenario():
    with cluster() as c:
        (seller,) = c.funded(seller="100 ETH 5 FEE")
        daemons = [Daemon(seller.restored("twin")), Daemon(seller)]
        for turn in range(40):
            order = {
                "request_id": f"r{turn}",
                "market": "ETH/USDC",
                "side": "sell",
                "amount": "1",
                "price": str(500 + turn),
            }
            send = lambda daemon: daemon.call("POST", "/orders", order, must=False)
            with ThreadPoolExecutor(1 if CONTROL else 2) as pool:
                results = list(pool.map(send, daemons))
            outcomes = [result.json.get("outcome") for result in results]
            # A busy operator may turn either away.
            is_put_off = any(
                "try again in" in it.message or "refused before" in it.message for it in results
            )
            if set(outcomes) == {"done", "refused"} and not is_put_off:
                loser = outcomes.index("refused")
                again = send(daemons[loser])
                check(
                    False,
                    f"the order stands, but one folder said refused ({results[loser].message}), and then: {again.message}",
                )
                break
        return "no folder refused an order that stands"


main(scenario)
