"""Bytes that any stranger gave release 0.3.0 as a signature keep its ledger from starting under this one."""

from nacl.signing import SigningKey

import lib
from lib import *
from own_client import connect, field, item_list, wire

CONTROL = "control" in sys.argv
NEW = lib.VEIL
SIGNATURE = bytes(56) + (b"schnorr2" if CONTROL else b"schnorr1")


def plant(c):
    chain, ledger, _ = connect(c)
    # A claim of compensation from an account with no funds. It is refused, and costs nothing.
    call = b"\x0b" + bytes(64) + SIGNATURE
    signed = wire.transaction(SigningKey(os.urandom(32)), chain, 0, call)["encoding"]
    ledger.call("Submit", field(1, item_list([signed])))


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
            c.operator("upgrade")
            c.accepting()
            alice("orders", "--place-again")
            check(
                [order["status"] for order in alice("orders")["orders"]] == ["open"],
                "the resting order is gone",
            )
    return "the upgraded cluster started, with the resting order"


main(scenario)
