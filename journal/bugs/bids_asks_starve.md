# `watch_bids_asks` never returned beside `watch_ticker`

A model found this in 0.7.0. One task got every update.

**Cause.** Both methods shared one reader.

**Fix.** Each method has its own.

**Test.** `tests/repro/bids_asks_starve.py`.
