# Batches of orders time out in a wallet with little FEE

A model found it on real processes, in 0.5.0.

**How it showed.** With 5 FEE, about a hundred calls of a batch of 256 got 503. With 100 FEE, none did.

**Cause, inferred.** Each taker wants up to 64 fees on its note. Once the FEE is spread thinly, each needs a move, and those run one at a time.

**Fix.** Calls that wait together share half of the available FEE, where each used to ask for an eighth.

**Cost.** In a large batch with little FEE, an order is signed for fewer fills. A fill-or-kill order can then meet fewer makers.

**Test.** `tests/repro/later_batch_times_out.py`. It needs 256 immediate orders to be done in 2 s, which a loaded machine may not manage. The simulator has `crowds_of_takers_share_a_wallets_fees`.
