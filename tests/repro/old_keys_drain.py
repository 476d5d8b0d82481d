"""Receipt keys that were replaced long ago take another quarter of the bond at each later replacement."""

from nacl.signing import SigningKey

from lib import *
from own_client import connect, field, item_list, tagged, uint, wire

CONTROL = "control" in sys.argv


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        chain, ledger, _ = connect(c)
        for _ in range(4):
            c.operator("rotate-key", "receipt")
        # A copy of the key file, less the key in force. Every key in it has been replaced.
        stolen = [
            SigningKey(bytes.fromhex(line))
            for line in (c.dir / "keys/receipt.key").read_text().split()[1:]
        ]
        bond = lambda: c.ledger("status")["bond"]
        first, taken = bond(), []

        def challenge(key):
            thief, calls = (
                SigningKey(os.urandom(32)),
                [b"\x00" + item_list([uint(0, 16) + uint(10**9, 64)])],
            )
            for _ in range(250):
                promise = (
                    uint(0, 64)
                    + uint(0, 32)
                    + uint(10**6, 32)
                    + item_list([os.urandom(28) + bytes(32) + uint(0, 64)])
                )
                receipt = promise + key.sign(tagged("veil/receipt", chain, promise)).signature
                calls.append(b"\x0a" + receipt + bytes(key.verify_key) + b"\x00\x00")
            signed = [
                wire.transaction(thief, chain, nonce, call)["encoding"]
                for nonce, call in enumerate(calls)
            ]
            for part in (signed[:1], signed[1:]):
                ledger.call("Submit", field(1, item_list(part)))
                c.blocks(3)

        for round_, key in enumerate(stolen):
            if round_ and not CONTROL:
                c.operator(
                    "rotate-key", "receipt"
                )  # The thief never has the key that this replaces.
            before = bond()
            challenge(key)
            taken.append(before - bond())
        if not taken[0]:
            raise Broken("no challenge took anything")
        shares = " + ".join(f"{100 * each // first}%" for each in taken)
        check(
            sum(taken) <= first // 4,
            f"keys that were already replaced when they were copied took {shares} of the bond, "
            f"and {bond()} units are left; trades are {'taken' if c.status()['accepting'] else 'refused'}",
        )
    return f"the replaced keys took {shares} of the bond"


main(scenario)
