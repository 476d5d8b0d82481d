# A dropped transfer was called done a day later

A model that did not write the code found it.

**How it showed.** A reorg dropped a transfer, and another device used its nonce. Over 7,200 blocks later a rerun said `done`, and nothing had been paid.

**Cause.** The wallet took an old transaction whose nonce was used for its own.

**Fix.** As for [the transfer that was paid again](forgotten_transfer.md). No rule goes by age any more.

**Tests.** `tests/repro/dropped_transfer_a_day_later.py`, and `traces.rs` in the ledger's loopback tests.

**Cost.** Nothing measurable.
