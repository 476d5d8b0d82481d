"""Two free transactions that a stranger sent to release 0.3.0 make this release replay the ledger's log into other blocks, so no replica starts."""

from nacl.signing import SigningKey

import lib
from lib import *
from own_client import connect, field, item_list, wire

CONTROL = "control" in sys.argv
NEW = lib.VEIL
KEY = bytes(20) + (b"veil/schnorx" if CONTROL else b"veil/schnorr")


def scenario():
    lib.VEIL = os.environ["VEIL_OLD"]
    with cluster("1s") as c:
        (alice,) = c.funded(alice="5 ETH 1 FEE")
        chain, ledger, _ = connect(c)
        # A claim of compensation that waits in the pool until it is refused, and a faucet call that finds its nonce taken.
        stranger, calls = (
            SigningKey(os.urandom(32)),
            [b"\x0b" + KEY + bytes(96), b"\x00" + item_list([])],
        )
        ledger.call(
            "Submit",
            field(
                1,
                item_list(
                    [wire.transaction(stranger, chain, 0, call)["encoding"] for call in calls]
                ),
            ),
        )
        c.blocks(6)
        c.down()
        lib.VEIL = NEW
        started = veil("cluster", "up", "--dir", c.dir, "--detach", must=False, timeout=150)
        time.sleep(5)
        down = [node["name"] for node in c.status().get("nodes", []) if not node["up"]]
        said = (
            (c.dir / "ledger-0/node.log").read_text().splitlines()[-1].split("Error: ")[-1][-200:]
        )
        if check(
            not started.code and not down,
            f"after the upgrade `cluster up` exited {started.code}, with {', '.join(down)} down: {said}",
        ):
            check(alice.held() == {"ETH": 5}, "the deposit is gone")
            c.audit()
    return "the upgraded cluster started, with the deposit"


main(scenario)
