# A stop ends partly filled, with fees to spare

A model found it on real processes, in 0.5.0. Open, and no fix has been tried.

**How it showed.** A stop for 1 ETH met ten small bids. It sold 0.2 ETH and ended, while its running daemon had 22 fees left.

**Cause, inferred.** A stop gets at most an eighth of the wallet's FEE. The desk signs an order again only while its placing call waits.

**Test.** `tests/repro/stop_runs_out_of_fees.py`, which is expected to fail.
