"""A gateway's public status must not show when a trade was made (P9). Needs grpcio."""

import itertools
import statistics

from wire import *

CONTROL, BLOCK, TRADES = sys.argv[1:] == ["control"], 3, 7


def scenario():
    with cluster(f"{BLOCK}s", "--exchanges", 0, "--prover-slots", 1) as c:
        alice, bob = c.funded(alice="50 ETH 1 FEE", bob="5000 USDC 1 FEE")
        status = channel(c, c.nodes("gateway")[0]).unary_unary("/veil.v1.gateway.Gateway/Status")

        def sealed():
            return dict(decode(status(b"", timeout=5))).get(4, 0)

        for n in range(TRADES):
            alice(
                "offer",
                "--give",
                1,
                "ETH",
                "--get",
                10 + n,
                "USDC",
                "--out",
                c.scratch / f"{n}.json",
            )
        c.settle(alice, bob)
        delays = []
        for n in range(TRADES):
            # Early and late in a block by turns, so a watcher who sees only blocks is always far off.
            c.blocks(1)
            time.sleep(BLOCK * (0.1, 0.55)[n % 2])
            before = sealed()
            bob("accept", c.scratch / f"{n}.json")
            made = time.monotonic()
            until(lambda: sealed() > before, "sealed batch", 20 * BLOCK, 0.01)
            if CONTROL:  # a watcher who sees only blocks, as on the ledger
                c.blocks(1)
            delays.append(time.monotonic() - made)
        # The watcher learns the delay from one trade of its own, and dates the next by it.
        errors = [abs(b - a) for a, b in itertools.pairwise(delays)]
        print("from each trade to the change that the watcher saw:", [round(d, 2) for d in delays])
        check(
            statistics.median(errors) > BLOCK / 8,
            f"with {BLOCK} s blocks, the public count of sealed batches dates trades to a median of {statistics.median(errors) * 1000:.0f} ms",
        )
        return "the watcher cannot date a trade to a small part of a block"


main(scenario)
