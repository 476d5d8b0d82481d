# A follower without the receipt key signs with an old one

A model found it on real processes, in 0.5.0. Open, and no fix has been tried.

**How it showed.** A hung follower missed `rotate-key receipt`. A wallet that reached it through a gateway rejected its receipt, and showed 100 USDC of 90 with a warning.

**Cause, traced by reading.** The signer falls back on the key of genesis, and the follower stays ready.

**Test.** `tests/repro/keyless_follower_signs_receipts.py`, which is expected to fail.
