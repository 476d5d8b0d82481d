# A restored folder lists a fill from the other side

A model found it on real processes, in 0.5.0. Open, and no fix has been tried.

**How it showed.** One folder had a sale in USDC/ETH, and the restored one a purchase in ETH/USDC. The amounts agreed.

**Cause, traced by reading.** A row has its order's market only if the folder knows that order.

**Test.** `tests/repro/restored_rows_swap_side.py`, which is expected to fail.
