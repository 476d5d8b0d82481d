"""Whoever has a gateway's key can get an offer filled after its signed time, by writing "anyone" in another way."""

from nacl import bindings

from lib import *
from own_client import (
    U64,
    VERSION,
    Fill,
    Owner,
    Terms,
    answers,
    connect,
    deposit,
    is_live,
    leg,
    wire,
)

CONTROL = "control" in sys.argv
COUNTERPARTY_AT = 80 + 55  # In a leg: after the note's key, secret and origin, and the other terms.


def unsealed(material, encapsulated, ciphertext):
    """What a gateway does with its key (RFC 9180)."""
    extract, expand, kem, suite = wire.extract, wire.expand, wire.KEM, wire.SUITE
    private = expand(kem, extract(kem, b"", b"dkp_prk", material), b"sk", b"", 32)
    exchanged = extract(kem, b"", b"eae_prk", bindings.crypto_scalarmult(private, encapsulated))
    shared = expand(
        kem,
        exchanged,
        b"shared_secret",
        encapsulated + bindings.crypto_scalarmult_base(private),
        32,
    )
    context = (
        b"\x00"
        + extract(suite, b"", b"psk_id_hash", b"")
        + extract(suite, b"", b"info_hash", b"veil/sealed-leg")
    )
    secret = extract(suite, shared, b"secret", b"")
    key, nonce = (
        expand(suite, secret, b"key", context, 32),
        expand(suite, secret, b"base_nonce", context, 12),
    )
    return bindings.crypto_aead_chacha20poly1305_ietf_decrypt(ciphertext, b"", nonce, key)[1:]


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        chain, ledger, gateway = connect(c)
        (alice,) = c.funded(alice="5 ETH 1 FEE")
        thief = Owner(os.urandom(32), chain, is_schnorr=True)
        (note,) = deposit(ledger, thief, [(0, 1000), (1, 2000 * 10**6)], 1)
        until(lambda: is_live(gateway, note), "deposit")
        path = c.scratch / "offer.json"
        alice("offer", "--give", 1, "ETH", "--get", 2000, "USDC", "--expires", "30s", "--out", path)
        c.stall(True)
        time.sleep(35)
        c.stall(False)
        c.accepting()
        if alice("balance")["offers"]:
            raise Broken("the maker still lists the offer as open")

        offer = bytes.fromhex(json.loads(path.read_text())["offer"])
        nullifier, sealed = offer[57:85], offer[85:]
        makers = unsealed(
            bytes.fromhex((c.dir / "keys/gateway-0/unsealing.key").read_text()),
            sealed[:32],
            sealed[36:],
        )
        if makers[COUNTERPARTY_AT]:
            raise Broken("the offer names a counterparty")
        if not CONTROL:
            makers = makers[:COUNTERPARTY_AT] + b"\x01" + bytes(28) + makers[COUNTERPARTY_AT + 1 :]
        fill = Fill(2000 * 10**6, 10**8, 4)
        takers, _ = leg(
            thief,
            note,
            Terms(1, 1, 2, 2, fill.give, fill.get, fill.get, 0, U64, 4, 10_000),
            fill,
            names=nullifier,
        )
        action = VERSION + b"\x00" + takers + b"\x00" + makers + fill.encoded()
        is_passing = lambda it: it[0] == "unknown" or it[0] == "refused" and it[1][1] == 7
        ((kind, body),) = until(
            lambda: [it for it in answers(gateway, [action]) if not is_passing(it)],
            "answer",
            20,
            0.5,
        )
        if kind == "refused" and body[1] == 3:
            raise Broken("the offer had also expired by height")
        c.settle(alice)
        held = alice.held()
        check(
            kind != "receipt",
            f"an offer that its maker's wallet had dropped as expired was filled and settled; she now holds {show(held)}",
        )
    return f"the lapsed offer was refused ({body.hex()}), and its maker holds {show(held)}"


main(scenario)
