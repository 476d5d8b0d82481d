"""The client of client.py, for a `Fleet`."""

import client
from fleet import *


class Raw:
    """One owner with a deposited note of 5 units of asset 1, who talks to the gateway directly."""

    def __init__(self, c):
        keys = c.scratch / "public" / "keys"
        keys.mkdir(parents=True)
        for name in "gateway-0", "ledger-0":
            (keys / name).symlink_to(c.dir / name / "keys")
        self.c, self.gateway, ledger = (
            c,
            *(client.Node(keys.parent, c.nodes(role)[0]) for role in ("gateway", "ledger")),
        )
        self.owner = client.Owner(os.urandom(16), self.gateway.call("Status")[10][0])
        self.notes = client.deposit(ledger, self.owner, [(0, 100), (1, 5)], 2)
        until(
            lambda: all(client.is_live(self.gateway, note) for note in self.notes), "usable deposit"
        )

    def withdrawal(self, note=0):
        return client.withdrawal(
            self.owner, self.notes[note], 8, self.c.ledger("status")["height"] + 280
        )[0]

    def send(self, action, resend=False):
        """ "receipt", "unknown" or the refusal."""
        try:
            return client.submit(self.gateway, [action], resend)[0]
        except client.grpc.RpcError:
            return "unknown"

    def withdraw(self, note=0):
        """Signs a withdrawal, and resends it until it has an answer. Returns it if that is a receipt."""
        answer = self.send(action := self.withdrawal(note))
        if answer == "unknown":
            known = lambda: (it := self.send(action, resend=True)) != "unknown" and it
            answer = until(known, "answer to a resend", 120)
        return action if answer == "receipt" else None

    def look_up(self, note=0):
        try:
            return (
                "spent"
                if self.gateway.call("Lookup", client.field(1, self.notes[note].keys.nullifier))[1][
                    0
                ]
                else "unspent"
            )
        except client.grpc.RpcError:
            return "unavailable"

    def final_actions(self):
        lines = self.c.http("ledger-0", "/metrics")[1].splitlines()
        return int(
            next(
                line for line in lines if line.startswith("veil_ledger_final_actions_total")
            ).split()[-1]
        )
