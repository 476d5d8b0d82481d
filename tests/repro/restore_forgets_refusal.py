"""A transfer is refused for too few funds after the only backup, and no export is made. The cluster is restored, and the account is funded. A copy of the transfer must stay refused. The same backup is then restored again, and neither that transfer nor one that was refused between the restores may be paid.

The control restores nothing."""

import os

import grpc

import client
from client import SigningKey, field, item_list, uint
from lib import *

CONTROL = "control" in sys.argv[1:]
STATES = ["unknown", "pending", "included", "final", "refused"]


def scenario():
    with cluster("500ms", "--exchanges", 0, "--sequencers", 1) as c:
        place, secret = c.scratch / "backup", os.urandom(16)
        ledger = client.Node(c.dir, c.leader("ledger"))
        chain = ledger.call("GetStatus")[2][0][8:40]
        owner, payee = client.Owner(secret, chain), client.Owner(os.urandom(16), chain).account
        payer = SigningKey(client.stream(32, owner.seed, "veil/account"))
        faucet = lambda units: b"\0" + item_list([uint(1, 16) + uint(units, 64)])
        transfer = lambda to, units: b"\1" + to + uint(1, 16) + uint(units, 128)

        def call(method, items):
            def answered():
                try:
                    return client.Node(c.dir, c.leader("ledger")).call(
                        method, field(1, item_list(items))
                    )
                except grpc.RpcError as error:
                    if error.code() != grpc.StatusCode.UNAVAILABLE:
                        raise

            return until(answered, f"answer to {method}")[1][0][4:]

        def sign(key, body):
            nonce = int.from_bytes(call("GetAccounts", [bytes(key.verify_key)])[:8], "little")
            return client.wire.transaction(key, chain, nonce, body)["encoding"]

        def outcome(signed):
            state = lambda: STATES[call("Submit", [signed])[0]]
            return until(lambda: (it := state()) in ("final", "refused") and it, "outcome", 90, 0.3)

        def require(signed, wanted):
            if (found := outcome(signed)) != wanted:
                raise Broken(f"a transaction is {found}, and not {wanted}")

        def fund(units):
            friend = SigningKey.generate()
            require(sign(friend, faucet(units)), "final")
            require(sign(friend, transfer(owner.account, units)), "final")

        require(sign(payer, faucet(100)), "final")
        veil("cluster", "backup", "--dir", c.dir, "--to", place)
        refused = []
        for turn in 1, 2:
            units = 1000**turn
            refused.append(sign(payer, transfer(payee, units)))
            require(refused[-1], "refused")
            if not CONTROL:
                c.down()
                for data in c.dir.glob("*/data"):
                    shutil.rmtree(data)
                veil("cluster", "restore", "--dir", c.dir, "--from", place, "--yes", timeout=200)
            fund(units)
            outcomes = [outcome(signed) for signed in refused]
            check(
                set(outcomes) == {"refused"},
                f"after restore {turn}, the refused transfers are {outcomes}",
            )
        require(sign(payer, transfer(payee, 1)), "final")
        return "the refusals outlasted both restores"


main(scenario)
