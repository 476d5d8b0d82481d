"""The ledger refuses a transfer for too few funds. The account is then funded, and a copy of the transfer is still refused. The cluster is restored from an earlier backup and a current export, which loses no block. The copy must stay refused.

The control makes the backup after the refusal."""

import os

import grpc

import client
from client import SigningKey, field, item_list, uint
from lib import *

CONTROL = "control" in sys.argv[1:]
STATES = ["unknown", "pending", "included", "final", "refused"]


def scenario():
    with cluster() as c:
        place, export, payee = c.scratch / "backup", c.scratch / "export", os.urandom(32)
        signer, _nodes = SigningKey.generate(), c.status()["nodes"]
        connect = lambda: client.Node(c.dir, c.leader("ledger"))
        ledger = connect()
        chain = ledger.call("GetStatus")[2][0][8:40]
        sign = lambda key, nonce, call: client.wire.transaction(key, chain, nonce, call)
        faucet = lambda units: b"\0" + item_list([uint(1, 16) + uint(units, 64)])
        transfer = lambda to, units: b"\1" + to + uint(1, 16) + uint(units, 128)

        def outcome(signed):
            def ended():
                try:
                    answer = ledger.call("Submit", field(1, item_list([signed["encoding"]])))
                except grpc.RpcError as error:
                    if error.code() != grpc.StatusCode.UNAVAILABLE:
                        raise
                    return False
                state = STATES[answer[1][0][4]]
                return state in ("final", "refused") and state

            return until(ended, "an outcome", 90, 0.5)

        owner = client.Owner(os.urandom(16), chain)
        signer, friend = (
            SigningKey(client.stream(32, owner.seed, "veil/account")),
            SigningKey.generate(),
        )
        payee = client.Owner(os.urandom(16), chain).account
        payment = sign(signer, 1, transfer(payee, 500))
        steps = [outcome(sign(signer, 0, faucet(100))), outcome(sign(friend, 0, faucet(1000)))]
        veil("cluster", "backup", "--dir", c.dir, "--to", place)
        steps += [
            outcome(payment),
            outcome(sign(friend, 1, transfer(owner.account, 1000))),
            outcome(payment),
        ]
        if steps != ["final", "final", "refused", "final", "refused"]:
            raise Broken(f"the first steps gave {steps}")
        if CONTROL:
            veil("cluster", "backup", "--dir", c.dir, "--to", place)
        c.ledger("export", "--out", export)
        c.down()
        for data in c.dir.glob("*/data"):
            shutil.rmtree(data)
        veil(
            "cluster",
            "restore",
            "--dir",
            c.dir,
            "--from",
            place,
            "--export",
            export,
            "--yes",
            timeout=200,
        )
        ledger = connect()
        check(
            outcome(payment) == "refused",
            "a transfer that had twice been refused is final after the restore",
        )
        return "the refusal outlasted the restore"


main(scenario)
