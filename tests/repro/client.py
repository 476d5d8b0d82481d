"""A small client from docs/spec/wire.md. Needs grpcio, tests/vectors/requirements.txt, a C compiler, and VEIL_SOURCE set to the checkout."""

import ctypes
import os
import queue
import subprocess
import sys
import tempfile

import grpc

sys.path.insert(0, os.environ["VEIL_SOURCE"] + "/tests/vectors")
import poseidon2


def fast_compress():
    """The vectors' C(a, b, ...), compiled, as Python makes only 1,000 a second."""
    rows = ",".join("{" + ",".join(map(str, r)) + "}" for r in poseidon2.ROUND_CONSTANTS)
    code = """typedef unsigned long u; enum {{P=2130706433}}; static const u RC[28][16]={{{}}}, D[16]={{{}}};
static void ext(u*s){{u t[16],c[4]={{0}};for(int k=0;k<16;k+=4){{u a=s[k],b=s[k+1],x=s[k+2],d=s[k+3];t[k]=2*a+3*b+x+d;t[k+1]=a+2*b+3*x+d;t[k+2]=a+b+2*x+3*d;t[k+3]=3*a+b+x+2*d;}}
for(int i=0;i<16;i++)c[i&3]+=t[i];for(int i=0;i<16;i++)s[i]=(t[i]+c[i&3])%P;}}
static u cube(u x){{x%=P;return x*x%P*x%P;}}
void compress(unsigned*e,int n){{for(int k=8;k<n;k+=8){{u s[16];for(int i=0;i<8;i++)s[i]=e[i],s[i+8]=e[k+i];ext(s);
for(int r=0;r<28;r++)if(r<4||r>=24){{for(int i=0;i<16;i++)s[i]=cube(s[i]+RC[r][i]);ext(s);}}else{{s[0]=cube(s[0]+RC[r][0]);u t=0;for(int i=0;i<16;i++)t+=s[i];for(int i=0;i<16;i++)s[i]=(D[i]*s[i]+t)%P;}}
for(int i=0;i<8;i++)e[i]=(e[i]+s[i])%P;}}}}""".format(
        rows,
        ",".join(str(d % poseidon2.P) for d in poseidon2.DIAGONAL),
    )
    with tempfile.TemporaryDirectory() as scratch:
        subprocess.run(
            ["cc", "-O2", "-shared", "-fPIC", "-xc", "-", "-o", scratch + "/c.so"],
            input=code.encode(),
            check=True,
        )
        library = ctypes.CDLL(scratch + "/c.so")
    import array

    def compress(elements):
        held = array.array("I", elements)
        library.compress(ctypes.c_void_p(held.buffer_info()[0]), len(held))
        return held[:8].tolist()

    assert compress(list(range(24))) == poseidon2.compress(list(range(24)))
    return compress


poseidon2.compress = compress = fast_compress()
from nacl.signing import SigningKey
from protocol import *

import wire


def varint(n):
    out = bytearray()
    while n > 127:
        out.append(n & 127 | 128)
        n >>= 7
    return bytes(out + bytes([n]))


def field(number, value):
    return (
        varint(number << 3) + varint(value)
        if isinstance(value, int)
        else varint(number << 3 | 2) + varint(len(value)) + value
    )


def fields(data):
    """Each field's values, by number."""
    found, at = {}, 0
    while at < len(data):
        pair = []
        for _ in range(2):
            n = shift = 0
            while True:
                n |= (data[at] & 127) << shift
                at, shift = at + 1, shift + 7
                if data[at - 1] < 128:
                    break
            pair.append(n)
        key, value = pair
        if key & 7 == 2:
            value, at = data[at : at + value], at + value
        found.setdefault(key >> 3, []).append(value)
    return found


class Node:
    SERVICES = {
        "gateway": "veil.v1.gateway.Gateway",
        "ledger": "veil.v1.ledger.Ledger",
    }

    def __init__(self, cluster_dir, node):
        authority = open(f"{cluster_dir}/keys/{node['name']}/authority.crt", "rb").read()
        options = [
            ("grpc.ssl_target_name_override", node["role"] + ".veil.internal"),
            ("grpc.max_receive_message_length", 16 << 20),
            ("grpc.use_local_subchannel_pool", 1),
            ("grpc.enable_http_proxy", 0),
        ]
        self.channel = grpc.secure_channel(
            node["url"].split("@")[1].split("/")[0],
            grpc.ssl_channel_credentials(authority),
            options,
        )
        self.service = "/" + self.SERVICES[node["role"]] + "/"

    def call(self, method, request=b"", timeout=60):
        return fields(self.channel.unary_unary(self.service + method)(request, timeout=timeout))

    def stream(self, method):
        """A queue to send on, and the replies."""
        outgoing = queue.Queue()
        return outgoing, self.channel.stream_stream(self.service + method)(iter(outgoing.get, None))


def withdrawal(owner, note, fee, expiry, amount=1, salt=None):
    """A signed withdrawal of `amount` from slot 1 of `note`, and its successor."""
    salt, asset = salt or os.urandom(8), note.slots[1][0]
    terms, fill = (
        Terms(1, asset, 0, 0, amount, 0, 0, 0, 2**64 - 1, fee, expiry),
        Fill(amount, 0, fee),
    )
    keys, pad = owner.successor_keys(note.keys.key, salt), owner.pad(note.keys.key, salt)
    out = uint(asset, 16) + uint(amount, 64) + owner.account
    digest = compress(note.id() + keys.lock + [0] * 8 + terms.elements(False) + pad)[:5]
    signature = note.keys.signer.sign(order_message(owner.chain, salt, digest, out)).signature
    leg = (
        note.head()
        + terms.encoded(False, bytes(28))
        + packed(keys.lock + pad)
        + salt
        + signature
        + note.balances()
    )
    return VERSION + b"\x01\x00" + leg + out, Note(
        keys, note.keys.nullifier, fill.applied(terms, note.slots)
    )


REFUSALS = [
    "Malformed",
    "Oversized",
    "Invalid",
    "Expired",
    "Spent",
    "UnknownNote",
    "RefusedBefore",
    "Unavailable",
    "Lapsed",
]


# The era in which each action was first sent, which all of its copies name.
eras = {}


def outcome(answer):
    answer = fields(answer)
    number = answer.get(1, [0])[0]
    if 3 in answer:
        return number, REFUSALS[answer[3][0][1]]
    return number, "receipt" if 2 in answer else "other_era" if 5 in answer else "unknown"


def era_of(gateway):
    try:
        return gateway.call("Status").get(13, [0])[0]
    except grpc.RpcError:
        return 0


def submission(number, action, resend, era):
    """One action of a request to `Submit`. Only its first copy takes the present `era`."""
    era = eras[action] = eras.get(action) or era
    return field(1, field(1, number) + field(2, action) + field(3, int(resend)) + field(4, era))


def submit(gateway, actions, resend=False):
    """The outcome of each action, in order."""
    era, (outgoing, replies) = era_of(gateway), gateway.stream("Submit")
    for at in range(0, len(actions), 256):
        outgoing.put(
            b"".join(
                submission(n, a, resend, era) for n, a in enumerate(actions[at : at + 256], at)
            )
        )
    got = {}
    for reply in replies:
        got.update(map(outcome, fields(reply).get(1, [])))
        if len(got) == len(actions):
            break
    outgoing.put(None), replies.cancel()
    return [got[n] for n in range(len(actions))]


def deposit(ledger, owner, slots, count):
    """Sends the faucet call and the deposits for `count` notes of a new `owner`, and returns the notes."""
    signer, slots = (
        SigningKey(stream(32, owner.seed, "veil/account")),
        slots + [(0, 0)] * (8 - len(slots)),
    )
    minted = [
        uint(asset, 16) + uint(held * count + (10**10 if asset == 0 else 0), 64)
        for n, (asset, held) in enumerate(slots)
        if held or n == 0
    ]
    # A restore raises every account's nonce.
    status = ledger.call("GetAccounts", field(1, item_list([owner.account])))[1][0]
    first = int.from_bytes(status[4:12], "little")
    calls, notes = [b"\x00" + item_list(minted)], []
    for at in range(0, count, 256):
        origins = [
            deposit_origin(owner.account, first + len(calls), n)
            for n in range(min(256, count - at))
        ]
        made = [Note(owner.deposit_keys(origin), origin, slots) for origin in origins]
        calls.append(
            b"\x02" + item_list([packed(note.keys.lock) + note.balances() for note in made])
        )
        notes += made
    signed = [
        wire.transaction(signer, owner.chain, nonce, call)["encoding"]
        for nonce, call in enumerate(calls, first)
    ]
    for at in range(0, len(signed), 32):
        ledger.call("Submit", field(1, item_list(signed[at : at + 32])))
    return notes


def is_live(gateway, note):
    return gateway.call("AreLive", field(1, note.head() + note.balances())).get(1) == [b"\x01"]
