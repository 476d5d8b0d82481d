# Restored sequencers gave receipts under a batch number that a builder held

Found by a model, testing the released code on real processes.

**How it showed.** Every sequencer went back to a backup while only a builder had the next batch. They took trades, the builder posted its batch, and the new receipts were broken.

**Cause.** The log was compared with the ledger alone.

**Fix.** Each builder reports the state that it has built to, and `core/agreement.rs` compares that with the log as it does the ledger's: by the nullifier count and the note tree's frontier.
Nothing is sealed or answered until a builder has reported. `cluster rebuild` then waits for the builder to settle what it holds.

A builder can be ahead of a sound leader for a moment, as it takes batches from followers. So one that has been seen to agree may be ahead, though never different.

**Tests.** `nothing_is_decided_while_the_ledger_or_a_builder_has_a_batch_that_the_log_lacks`, and `tests/repro/backup_behind_builder.py`.

**Cost.** About a kilobyte in each report. A builder that lies about its state stops trading until it is removed. If the only builder with a later batch is cut off while another
reports, nobody can know of that batch.
