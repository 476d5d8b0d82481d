"""Sealed legs, and the ledger's transactions and headers, as docs/spec/wire.md defines them."""

import hmac

from nacl import bindings
from nacl.signing import SigningKey

from encoding import byte_list, hashed, tagged, uint

KEM = b"KEM\x00\x20"
SUITE = b"HPKE\x00\x20\x00\x01\x00\x03"


def extract(suite: bytes, salt: bytes, label: bytes, material: bytes) -> bytes:
    return hmac.digest(salt, b"HPKE-v1" + suite + label + material, "sha256")


def expand(suite: bytes, key: bytes, label: bytes, info: bytes, length: int) -> bytes:
    labelled = length.to_bytes(2, "big") + b"HPKE-v1" + suite + label + info
    return hmac.digest(key, labelled + b"\x01", "sha256")[:length]


def sealing_key(material: bytes) -> bytes:
    """The public half of DeriveKeyPair in RFC 9180."""
    private = expand(KEM, extract(KEM, b"", b"dkp_prk", material), b"sk", b"", 32)
    return bindings.crypto_scalarmult_base(private)


def sealed(recipient: bytes, ephemeral: bytes, plain: bytes) -> bytes:
    """SealBase in RFC 9180. A real client draws `ephemeral` at random, and uses it once."""
    encapsulated = bindings.crypto_scalarmult_base(ephemeral)
    exchanged = extract(KEM, b"", b"eae_prk", bindings.crypto_scalarmult(ephemeral, recipient))
    shared = expand(KEM, exchanged, b"shared_secret", encapsulated + recipient, 32)
    context = b"\x00" + extract(SUITE, b"", b"psk_id_hash", b"")
    context += extract(SUITE, b"", b"info_hash", b"veil/sealed-leg")
    secret = extract(SUITE, shared, b"secret", b"")
    key = expand(SUITE, secret, b"key", context, 32)
    nonce = expand(SUITE, secret, b"base_nonce", context, 12)
    ciphertext = bindings.crypto_aead_chacha20poly1305_ietf_encrypt(plain, b"", nonce, key)
    return encapsulated + byte_list(ciphertext)


def transaction(signer: SigningKey, chain: bytes, nonce: int, call: bytes) -> dict[str, bytes]:
    body = bytes(signer.verify_key) + uint(nonce, 64) + call
    name = hashed("veil/ledger/transaction-id", body)
    signature = signer.sign(tagged("veil/ledger/transaction", chain, name)).signature
    return {"encoding": body + signature, "id": name}


def numbers(first: int, *widths: int) -> bytes:
    """Consecutive integers of these widths, so that no two fields of a sample are equal."""
    return b"".join(uint(value, bits) for value, bits in enumerate(widths, first))


def sample_header(height: int, state: bytes) -> bytes:
    start = uint(height, 32) + bytes([2] * 32) + numbers(3, 64, 32, 32, 32) + bytes([7] * 32)
    rest = numbers(10, 64, 64) + b"\x01" + numbers(12, 64, 64)
    return start + numbers(8, 64, 64) + state + rest
