# `cluster publish` needs the ledger

A model found it on real processes, in changes after 0.5.0. It breaks T16.

**How it showed.** With rules for a listed token and the ledger just stopped, `cluster publish` failed. Nothing settles meanwhile, so the harm is small.

**Cause, traced by reading.** `OrderTable::tokens` in `cli/src/cluster/order_table.rs` asks the ledger, and `publish` gives up before it sends the exchanges.

**Fix.** The exchanges are sent first. If the ledger does not answer and the log already has every rule of the directory, there is nothing more to send, and the command succeeds.

**Test.** `tests/repro/publish_needs_ledger.py`.

**Cost.** None. If the log lacks a rule and a listed token has rules, the command still needs the ledger, because only that knows the token's number.
