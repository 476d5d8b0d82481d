# Sequencers whose disks were all unmounted started a new log

**Found by.** A model, by reading.

**How it showed.** The empty sequencers elected a leader, and asked for a rebuild once the ledger showed a batch that they lacked. That would give up the receipts on the real disks. A real disk that was mounted meanwhile met a second history.

**Cause.** Only ledger replicas [left a mark](unmounted_ledger_founds_chain.md) outside their data, because `cluster rebuild` needed a leader to ask.

**Fix.** Sequencers leave the mark too. `cluster rebuild` takes sequencers that are all empty for a rebuild that is needed. It orders a new log only after its checks, and with `--yes`.
The status names an empty group as the cause, so `cluster up` says so in seconds, where it used to wait for 15 minutes on an empty ledger.

**Tests.** `tests/repro/unmounted_sequencers_start_log.py`. The rebuilding tests all start from such a wait.

**Cost.** None, as a rebuild takes the same command as before.
