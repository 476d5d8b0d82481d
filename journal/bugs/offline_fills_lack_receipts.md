# Fills that were found on the ledger never get their receipts

A model found it on real processes, in 0.5.0.

**How it showed.** A wallet caught up while the gateway was down. Its three fills had no receipt or batch from then on.

**Cause, traced by reading.** The scan gives the desk neither, and nothing completes the record later.

**Fix.** `/fills` and a read of one order fetch the missing receipts from the operator, as `history` does.

**Cost.** The record is only ever added to, so each such read asks again, for up to three seconds.

**Open.** The feed still gives such a fill without a receipt. A wait there could hold up the pings of cancel on disconnect.

**Test.** `tests/repro/offline_fills_lack_receipts.py`.
