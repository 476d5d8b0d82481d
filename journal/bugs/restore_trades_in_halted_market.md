# A halted market trades during a restore

A model found it on real processes, in 0.5.0.

**How it showed.** The backup was older than the halt. The nodes opened before the restore's last step, and 1 ETH traded.

**Cause, traced by reading.** Only that step publishes the rules, and the sequencers do not wait for it.

**Fix.** The restore writes the directory's rules into each sequencer's `logged-rules`, with their own time. A leader logs those before any order if they are later than its log's.

**Cost.** None.

**Test.** `tests/repro/restore_trades_in_halted_market.py`.
