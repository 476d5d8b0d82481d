# `cluster restart` did not wait for a ledger replica's new index

A model found it by reading. It was not run on a long chain.

**How it showed.** Each ledger replica makes its index again after the upgrade from 0.5.0, and the changelog says to let one finish before the next is restarted. Nothing showed when it had, and `cluster restart` went straight on. Wallets would then read every batch until one index was whole.

**Cause.** A replica is ready once it has caught up with the log, and only then starts on its index.

**Fix.** The metric `veil_ledger_unindexed_batches` shows what the index lacks, and `cluster restart` waits while that falls. Readiness was left alone, as a replica with no index still votes and answers.

**Cost.** An index that cannot grow delays the restart by 30 s.

**Test.** `a_restart_waits_until_the_index_has_every_batch`.
