"""An offer file that names the zero nullifier is taken, and accepting it again says that someone else took it."""

from lib import *

CONTROL = "control" in sys.argv
NULLIFIER = slice(57, 85)


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        alice, bob = c.funded(alice="5 ETH 1 FEE", bob="9000 USDC 1 FEE")
        path = c.scratch / "offer.json"
        alice("offer", "--give", 1, "ETH", "--get", 2000, "USDC", "--out", path)
        if not CONTROL:
            file = json.loads(path.read_text())
            offer = bytearray.fromhex(file["offer"])
            offer[NULLIFIER] = bytes(28)
            path.write_text(json.dumps(file | {"offer": offer.hex()}))
        first, second = bob.attempt("accept", path), bob.attempt("accept", path)
        held = bob.held()
        if first.code:
            check(
                held == {"USDC": 9000},
                f"`accept` exited {first.code}, and the taker holds {show(held)}",
            )
        else:
            check(
                second.json.get("receipt") == first["receipt"],
                f"the taker paid and holds {show(held)}, "
                f"but accepting again exited {second.code}: {second.message.splitlines()[0] if second.code else ''}",
            )
    return "accepting twice gave one answer"


main(scenario)
