# A halted market trades during a restore

A model found it on real processes, in 0.5.0. Open, and no fix has been tried.

**How it showed.** The backup was older than the halt. The nodes opened before the restore's last step, and 1 ETH traded.

**Cause, traced by reading.** Only that step publishes the rules, and the sequencers do not wait for it.

**Test.** `tests/repro/restore_trades_in_halted_market.py`, which is expected to fail.
