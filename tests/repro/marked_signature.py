"""Bytes that any stranger gave release 0.3.0 as a signature keep its ledger, or with `exchange` its exchange, from starting under this one."""

from nacl.signing import SigningKey

import lib
from lib import *
from own_client import (
    Node,
    Owner,
    Trader,
    connect,
    deposit,
    exchange,
    field,
    is_live,
    item_list,
    sale,
    wire,
)

CONTROL, AT_EXCHANGE = "control" in sys.argv, "exchange" in sys.argv
NEW = lib.VEIL
SIGNATURE = bytes(56) + (b"schnorr2" if CONTROL else b"schnorr1")


def plant(c):
    chain, ledger, gateway = connect(c)
    if not AT_EXCHANGE:
        # A claim of compensation from an account with no funds. It is refused, and costs nothing.
        call = b"\x0b" + bytes(64) + SIGNATURE
        ledger.call(
            "Submit",
            field(
                1,
                item_list(
                    [wire.transaction(SigningKey(os.urandom(32)), chain, 0, call)["encoding"]]
                ),
            ),
        )
        return
    owner = Owner(os.urandom(32), chain)
    (note,) = deposit(ledger, owner, [(0, 1000), (2, 10**8)], 1)
    until(lambda: is_live(gateway, note), "deposit")
    request = sale(
        owner, note, 1, exchange.LimitOrder(2, 1, exchange.SELL, 10**8, (90, 1), 0, 10_000), links=2
    )
    # Only an order's first link is checked on arrival.
    answer = Trader(Node(c.dir, c.leader("exchange")), chain).ask(
        [request[:-96] + SIGNATURE + request[-32:]]
    )
    if answer != ["ok"]:
        raise Broken(f"the order was not placed: {answer}")


def scenario():
    lib.VEIL = os.environ["VEIL_OLD"]
    with cluster("1s") as c:
        (alice,) = c.funded(alice="5 ETH 1 FEE")
        alice("sell", 1, "ETH/USDC", "--price", 2000)
        plant(c)
        c.blocks(6)
        c.down()
        lib.VEIL = NEW
        started = veil("cluster", "up", "--dir", c.dir, "--detach", must=False, timeout=150)
        time.sleep(5)
        down = [node["name"] for node in c.status().get("nodes", []) if not node["up"]]
        logs = "".join(path.read_text() for path in sorted(c.dir.glob("*/node.log")))
        said = next(
            (
                line.split("Error: ")[-1][-160:]
                for line in reversed(logs.splitlines())
                if "malformed" in line
            ),
            started.message[-200:],
        )
        if check(
            not started.code and not down,
            f"after the upgrade `cluster up` exited {started.code}, with {', '.join(down)} down: {said}",
        ):
            check(
                [order["status"] for order in alice("orders")["orders"]] == ["open"],
                "the resting order is gone",
            )
    return "the upgraded cluster started, with the resting order"


main(scenario)
