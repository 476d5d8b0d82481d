"""A 0.6.0 cluster rolls to this release and keeps the sixth rules, which have no floor under nonces. It is backed up, refuses a transfer, and is exported.
After a restore from both, the account is funded, and a copy of the transfer must stay refused. The control repeats the backup after the refusal."""

import grpc

import client
from client import SigningKey, field, item_list, uint
from ops_site import *

STATES = ["unknown", "pending", "included", "final", "refused"]


def scenario():
    new = lib.VEIL
    use(OLD)
    with fleet(exchange=1) as c:
        use(new)
        for name in list(c.running):
            c.stop(name), c.start(name), c.ready(name)
        public = c.scratch / "public"
        for name in c.named("ledger"):
            (public / "keys" / name).mkdir(parents=True)
            shutil.copy(next(c.home(name).rglob("authority.crt")), public / "keys" / name)
        connect = lambda: client.Node(public, c.leader("ledger"))
        chain, friend = connect().call("GetStatus")[2][0][8:40], SigningKey.generate()
        payee = client.Owner(os.urandom(16), chain).account
        sign = lambda key, nonce, call: client.wire.transaction(key, chain, nonce, call)["encoding"]
        faucet = lambda units: b"\0" + item_list([uint(1, 16) + uint(units, 64)])
        transfer = lambda to: b"\1" + to + uint(1, 16) + uint(500, 128)

        def outcome(signed):
            def ended():
                try:
                    answer = connect().call("Submit", field(1, item_list([signed])))
                except grpc.RpcError as error:
                    if error.code() != grpc.StatusCode.UNAVAILABLE:
                        raise
                    return False
                state = STATES[answer[1][0][4]]
                return state in ("final", "refused") and state

            return until(ended, "an outcome", 90, 0.5)

        def require(signed, wanted):
            if (found := outcome(signed)) != wanted:
                raise Broken(f"a transaction is {found}, and not {wanted}")

        owner = client.Owner(os.urandom(16), chain)
        payer = SigningKey(client.stream(32, owner.seed, "veil/account"))
        require(sign(payer, 0, faucet(100)), "final")
        back_up(c)
        payment = sign(payer, 1, transfer(payee))
        require(payment, "refused")
        if CONTROL:
            back_up(c)
        export = c.scratch / "export"
        c.ledger("export", "--out", export)
        lose_machines(c)
        if (last := restore(c, "--export", export)).code:
            raise Broken(last.message)
        require(sign(friend, 0, faucet(1000)), "final")
        require(sign(friend, 1, transfer(owner.account)), "final")
        check(outcome(payment) == "refused", "a transfer that the export had as refused is final")
        return "the refusal outlasted the restore"


main(scenario)
