"""A stranger sends 0 FEE to the payee of a withdrawal. The wallet has not used that fresh account, so it must not name it to a replica beside its first."""

from blake3 import blake3
from nacl.signing import SigningKey

from books import *
from wire import channel, encode, serve

CONTROL = sys.argv[1:] == ["control"]


def key_of(account):
    bits = "".join(
        format("qpzry9x8gf2tvdw0s3jn54khce6mua7l".index(letter), "05b") for letter in account[5:-6]
    )
    return int(bits[:256], 2).to_bytes(32, "big")


def tagged(domain, *parts):
    return len(domain).to_bytes(4, "little") + domain.encode() + b"".join(parts)


def signed(signer, chain, nonce, call):
    body = bytes(signer.verify_key) + nonce.to_bytes(8, "little") + call
    name = blake3(tagged("veil/ledger/transaction-id", body)).digest()
    return body + signer.sign(tagged("veil/ledger/transaction", chain, name)).signature


def scenario():
    with cluster("1s", "--exchanges", 0, "--sequencers", 1) as c:
        trader = c.wallet("trader")
        trader("fund", 100, "USDC")
        first, fresh = (
            key_of(trader.account),
            key_of(trader("withdraw", 37, "USDC", "--wait")["payee"]),
        )
        replica = c.nodes("ledger")[0]
        link, heard = channel(c, replica), []

        def relay(method, requests, context):
            """What this one replica is asked."""
            if "Directory" not in method:
                request = next(requests)
                heard.append((method.rsplit("/", 1)[1], request))
                yield link.unary_unary(method)(request, timeout=20)

        server, url = serve(c, replica, relay)
        if not CONTROL:
            stranger, chain = SigningKey(os.urandom(32)), chain_id(c)
            calls = [bytes(5), b"\1" + fresh + bytes(18)]
            listed = b"\2\0\0\0" + b"".join(
                signed(stranger, chain, nonce, call) for nonce, call in enumerate(calls)
            )
            link.unary_unary("/veil.v1.ledger.Ledger/Submit")(encode([(1, listed)]), timeout=20)
        c.blocks(6)
        seen = bare(trader, "balance", ledger=[{"url": url}])
        server.stop(0)
        if not any(first in request for _, request in heard):
            raise Broken("the replica was not asked")
        print(
            "ledger accounts:",
            [show(amounts(account["balances"], fee=True)) for account in seen["ledger_accounts"]],
        )
        told = sorted(
            {method for method, request in heard if fresh in request and first in request}
        )
        check(
            not any(fresh in request for _, request in heard),
            f"`balance` named the unused fresh account to one replica, in one request with the first account ({', '.join(told)})",
        )
        return "the fresh account was not named"


main(scenario)
