"""A transfer is done, other accounts then send 1.05 million free transactions, and the payer runs `balance`. The payee must have been paid once."""

import multiprocessing

from blake3 import blake3
from nacl.bindings import crypto_sign, crypto_sign_seed_keypair

from books import *
from wire import channel, decode, encode

COUNT = 20_000 if sys.argv[1:] == ["control"] else (1 << 20) + 8192
SENDERS, A_CALL = 4, 2048


def tagged(domain, *parts):
    return len(domain).to_bytes(4, "little") + domain.encode() + b"".join(parts)


def faucet_calls(chain):
    """One new account's empty faucet calls, as the bodies of Submit requests."""
    public, secret = crypto_sign_seed_keypair(os.urandom(32))

    def signed(nonce):
        body = public + nonce.to_bytes(8, "little") + bytes(5)
        name = blake3(tagged("veil/ledger/transaction-id", body)).digest()
        return body + crypto_sign(tagged("veil/ledger/transaction", chain, name), secret)[:64]

    starts = range(0, COUNT // SENDERS, A_CALL)
    return public, [
        A_CALL.to_bytes(4, "little") + b"".join(map(signed, range(at, at + A_CALL)))
        for at in starts
    ]


def scenario():
    with (
        multiprocessing.get_context("spawn").Pool(SENDERS) as pool,
        cluster("3s", "--exchanges", 0, "--sequencers", 1) as c,
    ):
        payer, payee = c.wallet("payer"), c.wallet("payee")
        chain = chain_id(c)
        prepared = pool.map_async(faucet_calls, [chain] * SENDERS)
        payer("faucet", 1000, "USDC", "--wait")
        prepared = prepared.get()
        pay = ("transfer", 100, "USDC", "--to", payee.account, "--request-id", "invoice-1")
        payer(*pay)
        c.blocks(5)
        if on_ledger(payee, "USDC") != 100:
            raise Broken("the transfer was not paid")

        link, began = channel(c, c.leader("ledger")), time.monotonic()
        ask = lambda method, body: dict(
            decode(
                link.unary_unary("/veil.v1.ledger.Ledger/" + method)(
                    encode([(1, body)]), timeout=30
                )
            )
        )
        for nth in range(len(prepared[0][1])):
            for public, bodies in prepared:

                def is_taken():
                    try:
                        ask("Submit", bodies[nth])
                        return (
                            int.from_bytes(
                                ask("GetAccounts", b"\1\0\0\0" + public)[1][4:12], "little"
                            )
                            >= (nth + 1) * A_CALL
                        )
                    except Exception:
                        return False

                until(is_taken, "room in the ledger's pool", 60, 0.5)
        c.blocks(5)
        print(
            f"others sent {SENDERS * A_CALL * len(prepared[0][1])} transactions in {time.monotonic() - began:.0f} s, up to block {c.ledger('status')['height']}"
        )

        looked = payer("balance")
        c.blocks(5)
        again = payer(*pay)
        paid, rows = on_ledger(payee, "USDC"), payer.history("transfer")
        print(
            f"balance warned of {looked.err!r}; a rerun says {again['outcome']}, {show(amounts(again['funds']))}; transfers in blocks {[row['block'] for row in rows]}"
        )
        check(
            paid == 100,
            f"one transfer of 100 USDC paid {paid} USDC: `balance` signed and sent it a second time",
        )
        return "the transfer was paid once"


if __name__ == "__main__":
    main(scenario)
