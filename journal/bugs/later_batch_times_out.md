# Batches of orders time out in a wallet with little FEE

A model found it on real processes, in 0.5.0. Open, and no fix has been tried.

**How it showed.** With 5 FEE, about a hundred calls of a batch of 256 got 503. With 100 FEE, none did.

**Cause, inferred.** Each taker wants up to 64 fees on its note. Once the FEE is spread thinly, each needs a move, and those run one at a time.

**Test.** `tests/repro/later_batch_times_out.py`, which is expected to fail.
