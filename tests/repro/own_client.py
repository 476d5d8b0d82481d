"""A client that signs short and long legs with any terms, from tests/vectors. It needs a C compiler, for speed."""

import ctypes
import importlib
import os
import struct
import subprocess
import sys
import tempfile

# The vectors have a wire.py of their own, which the small client needs.
sys.modules.pop("wire", None)
from client import *

schnorr = importlib.import_module("schnorr")
U64 = 2**64 - 1

CURVE = r"""
typedef unsigned long u; enum {P = 2130706433}; typedef struct { u c[7]; } F; typedef struct { F x, y, z; } J;
static F add(F a, F b) { for (int i = 0; i < 7; i++) a.c[i] = (a.c[i] + b.c[i]) % P; return a; }
static F sub(F a, F b) { for (int i = 0; i < 7; i++) a.c[i] = (a.c[i] + P - b.c[i]) % P; return a; }
static F mul(F a, F b) { u t[13] = {0}; F r;
  for (int i = 0; i < 7; i++) for (int j = 0; j < 7; j++) t[i + j] += a.c[i] * b.c[j] % P;
  for (int d = 12; d > 6; d--) t[d - 6] += 3 * t[d], t[d - 7] += 5 * t[d];
  for (int i = 0; i < 7; i++) r.c[i] = t[i] % P;
  return r; }
static F power(F a, u e) { F r = {{1}}; for (; e; e >>= 1, a = mul(a, a)) if (e & 1) r = mul(r, a); return r; }
static F inverse(F a) { F all = {{1}}, next = a;
  for (int i = 0; i < 6; i++) next = power(next, P), all = mul(all, next);
  return mul(all, power(mul(all, a), P - 2)); }
static J plus(J p, F x, F y) { F zz = mul(p.z, p.z), h = sub(mul(x, zz), p.x), r = sub(mul(y, mul(zz, p.z)), p.y),
  hh = mul(h, h), hhh = mul(hh, h), v = mul(p.x, hh); J s;
  s.x = sub(sub(mul(r, r), hhh), add(v, v)); s.y = sub(mul(r, sub(v, s.x)), mul(p.y, hhh)); s.z = mul(p.z, h); return s; }
void sum(F *doublings, unsigned char *bits, F *out) { J s; int begun = 0;
  for (int i = 0; i < 217; i++) if (bits[i / 8] >> i % 8 & 1) {
    if (begun++) s = plus(s, doublings[2 * i], doublings[2 * i + 1]); else s = (J){doublings[2 * i], doublings[2 * i + 1], {{1}}}; }
  F z = inverse(s.z), zz = mul(z, z); out[0] = mul(s.x, zz); out[1] = mul(s.y, mul(zz, z)); }
"""


def fast_times():
    with tempfile.TemporaryDirectory() as scratch:
        subprocess.run(
            ["cc", "-O2", "-shared", "-fPIC", "-xc", "-", "-o", scratch + "/c.so"],
            input=CURVE.encode(),
            check=True,
        )
        library = ctypes.CDLL(scratch + "/c.so")
    point, table = schnorr.GENERATOR, b""
    for _ in range(217):
        table, point = (
            table + struct.pack("14Q", *point[0].cells, *point[1].cells),
            schnorr.plus(point, point),
        )

    def times(scalar, base):
        assert base == schnorr.GENERATOR
        out = ctypes.create_string_buffer(112)
        library.sum(table, uint(scalar % schnorr.ORDER, 224), out)
        cells = struct.unpack("14Q", out.raw)
        return schnorr.Septic(cells[:7]), schnorr.Septic(cells[7:])

    assert times(12345, schnorr.GENERATOR) == schnorr.times(12345, schnorr.GENERATOR)
    return times


def sign(secret, blocks, nonce=None):
    key = schnorr.times(secret, schnorr.GENERATOR)
    nonce = (
        nonce or number(stream(48, uint(secret, 256), "veil/nonce", packed(blocks))) % schnorr.ORDER
    )
    hashes = schnorr.point_hash(schnorr.times(nonce, schnorr.GENERATOR), 3) + schnorr.point_hash(
        key, 2
    )
    challenge = compress(hashes + blocks)[:4]
    return (
        schnorr.encoded(key)
        + b"schnorr1"
        + packed(challenge)
        + uint((nonce - schnorr.weight(challenge) * secret) % schnorr.ORDER, 224)
    )


schnorr.times, schnorr.sign = fast_times(), sign


def connect(c):
    """The chain's id, a ledger replica and a gateway."""
    ledger, gateway = (Node(c.dir, c.nodes(role)[0]) for role in ("ledger", "gateway"))
    return ledger.call("GetStatus")[2][0][8:40], ledger, gateway


def leg(
    owner,
    note,
    terms,
    fill,
    *,
    empty=False,
    names=bytes(28),
    paid=None,
    salt=None,
    following=None,
    pad=None,
):
    """The encoded leg, and its successor."""
    salt = salt or os.urandom(8)
    following, pad = (
        following or owner.successor_keys(note.keys.key, salt),
        pad or owner.pad(note.keys.key, salt),
    )
    digest = compress(note.id() + following.lock + limbs(names) + terms.elements(empty) + pad)
    signature = note.keys.sign_order(owner.chain, salt, digest, paid)
    encoded = (
        note.head()
        + terms.encoded(empty, names)
        + packed(following.lock + pad)
        + salt
        + signature
        + note.balances()
    )
    return b"\x00" + encoded, Note(following, note.keys.nullifier, fill.applied(terms, note.slots))


def answers(gateway, actions, resend=False):
    """For each action: ("receipt", its bytes), ("refused", its bytes) or ("unknown", b"")."""
    era, (outgoing, replies) = era_of(gateway), gateway.stream("Submit")
    for at in range(0, len(actions), 256):
        outgoing.put(
            b"".join(
                submission(n, a, resend, era) for n, a in enumerate(actions[at : at + 256], at)
            )
        )
    got = {}
    for reply in replies:
        for answer in map(fields, fields(reply).get(1, [])):
            got[answer.get(1, [0])[0]] = (
                ("receipt", answer[2][0])
                if 2 in answer
                else ("refused", answer[3][0])
                if 3 in answer
                else ("unknown", b"")
            )
        if len(got) == len(actions):
            break
    outgoing.put(None), replies.cancel()
    return [got[n] for n in range(len(actions))]


def promised(receipt):
    """A receipt's batch, and each leg's commitment."""
    count = number(receipt[17:21])
    return number(receipt[1:9]), [receipt[49 + 68 * n : 81 + 68 * n] for n in range(count)]
