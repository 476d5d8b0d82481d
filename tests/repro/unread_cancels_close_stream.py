"""A client sends 10,000 cancels, each in a message of its own, while the exchange hangs. Its stream must stay open, and each cancel must be answered or rejected."""

import re

import grpc

from trading import *

CANCELS = 10_000
REPLIED = b"\5"


def cancel(key, chain, number):
    """A cancel depends on no era or time. `number` is both its nonce and the order's id."""
    ids = uint(1, 32) + uint(number, 64)
    request = bytes(key.verify_key) + bytes(16) + uint(number, 64) + b"\0" + ids
    return REQUEST + request + key.sign(tagged("veil/order-request", chain, request)).signature


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        (node,), chain, key = c.nodes("exchange"), chain_id(c), SigningKey.generate()
        cancels = [cancel(key, chain, number) for number in range(CANCELS)]
        stream, answered, rejected = Stream(c, node, chain, key), set(), set()
        c.pause(node)
        for message in cancels:
            stream.send(message)
        within(2, stream.outgoing.empty)
        c.resume()
        patience = threading.Timer(120, stream.replies.cancel)
        patience.start()
        replied = re.compile(
            re.escape(ANSWER + REPLIED + bytes(key.verify_key)) + b"(.{8})", re.DOTALL
        )
        try:
            while len(answered | rejected) < CANCELS:
                reply = next(stream.replies)
                answered |= {int.from_bytes(nonce, "little") for nonce in replied.findall(reply)}
                rejected |= {dict(decode(item)).get(1, 0) for item in each(reply, 4)}
        except grpc.RpcError as error:
            check(
                False,
                f"after {len(answered)} answers and {len(rejected)} rejections: {error.details()}",
            )
        patience.cancel()
        stream.close()
        return f"{len(answered)} were answered, and {len(rejected)} rejected"


main(scenario)
