# A rerun of `exit` reports withdrawals that a rebuild gave up

A model found it on real processes, in 0.6.0-dev. It breaks W3 and W29.

**How it showed.** An `exit` withdrew 9,000 USDC, and a rebuild broke that receipt. A rerun with its request id was `done` with 9,000 withdrawn, while all of it was still in the rollup. A rerun with `--wait` withdrew it, and reported 18,000.

**Cause, traced by reading.** `Effect::receipts` in `crates/wallet/src/wallet/intent` gives none for `Exited`, so `check_standing` checks nothing. `Intent::withdrawn` adds up broken payments too.

**Fix.** An exit forgets its broken withdrawals before it reports. A rerun that finds any withdraws again, which is safe as an exit pays only the owner's own accounts.

**Test.** `tests/repro/broken_exit_called_done.py`.
