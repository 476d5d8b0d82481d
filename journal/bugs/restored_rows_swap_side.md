# A restored folder lists a fill from the other side

A model found it on real processes, in 0.5.0.

**How it showed.** One folder had a sale in USDC/ETH, and the restored one a purchase in ETH/USDC. The amounts agreed.

**Cause, traced by reading.** A row has its order's market only if the folder knows that order.

**Fix.** Every folder writes a trade's market the usual way round.

**Cost.** A sale in USDC/ETH is a purchase in ETH/USDC in the history of the folder that placed it, too. Its order and `/fills` keep the market as it was typed.

**Test.** `tests/repro/restored_rows_swap_side.py`.
