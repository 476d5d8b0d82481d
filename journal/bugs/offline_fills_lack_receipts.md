# Fills that were found on the ledger never get their receipts

A model found it on real processes, in 0.5.0. Open, and no fix has been tried.

**How it showed.** A wallet caught up while the gateway was down. Its three fills had no receipt or batch from then on.

**Cause, traced by reading.** The scan gives the desk neither, and nothing completes the record later.

**Test.** `tests/repro/offline_fills_lack_receipts.py`, which is expected to fail.
