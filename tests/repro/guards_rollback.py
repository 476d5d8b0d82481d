"""One owner who talks to each gateway directly, and the steps of a restore."""

import os

from raw import *


class Owner(Raw):
    def __init__(self, c, notes=2):
        keys = c.scratch / "public" / "keys"
        keys.mkdir(parents=True)
        for name in "ledger-0", *c.named("gateway"):
            (keys / name).symlink_to(c.dir / name / "keys")
        self.c, self.listed = c, c.nodes("gateway")
        self.use(0)
        self.owner = client.Owner(os.urandom(16), self.gateway.call("Status")[10][0])
        ledger = client.Node(keys.parent, c.nodes("ledger")[0])
        self.notes = client.deposit(ledger, self.owner, [(0, 100), (1, 5)], notes)
        until(lambda: client.is_live(self.gateway, self.notes[-1]), "usable deposit")
        until(lambda: not c.ledger("status")["inbox_waiting"], "the deposits' batch")
        c.quiet()

    def withdrawals(self, notes):
        expiry = self.c.ledger("status")["height"] + 280
        return [client.withdrawal(self.owner, self.notes[n], 8, expiry)[0] for n in notes]

    def use(self, gateway):
        """Connects anew to the gateway of that number."""
        self.gateway = client.Node(self.c.scratch / "public", self.listed[gateway])


def saved_receipt(c, gateway):
    file = c.home(gateway) / "keys" / "last-receipt"
    return file.read_bytes() if file.exists() else b""


def copy_data(c, *names):
    for name in names:
        shutil.copytree(c.home(name) / "data", c.scratch / f"backup-{name}")


def is_noticed(c):
    return "older than" in (c.status()["refusing"] or "")


def rival_gets_receipt(owner, seconds, note=0):
    return bool(within(seconds, lambda: owner.send(owner.withdrawal(note)) == "receipt"))


def trading(c, seconds=40):
    if not within(seconds, lambda: c.status().get("accepting")):
        raise Broken(f"no trading within {seconds} s: {c.status()['refusing']}")
