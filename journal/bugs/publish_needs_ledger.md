# `cluster publish` needs the ledger

A model found it on real processes, in changes after 0.5.0. It breaks T16, and is open. The command now sends the exchanges first, and then still fails.

**How it showed.** With rules for a listed token and the ledger just stopped, `cluster publish` failed. Nothing settles meanwhile, so the harm is small.

**Cause, traced by reading.** `OrderTable::tokens` in `cli/src/cluster/order_table.rs` asks the ledger, and `publish` gives up before it sends the exchanges.

**Test.** `tests/repro/publish_needs_ledger.py`, which is expected to fail.
