# A sequencer that has started since the builders went down takes no cancel

A language model found this by reading. Script: `restarted_sequencer_needs_builder.py`.

**It takes** two ordinary faults: every builder is down, and the sequencers' leader has restarted since. The same happens without the ledger, on another line. Nothing trades meanwhile. In one try the exchange had heard the cancel, and the order did not trade later.

```
FAIL: the cancel is not done: the sequencers have not confirmed it The command may have taken effect, or may yet. Run it again to find out; it takes effect only once.
```

**Cause.** `Agreement::doubt` (`crates/sequencer/src/core/agreement.rs:124`) gives `NoBuilder` until some builder has reported to this process, and `Fencing::doubt` does the same during a roll call.
`TableLeader::work` (`core/table/mod.rs:201`) turns every request away under any doubt, cancels included.

**Fix worth trying.** Skip the wait for a builder when the memos show that the log is whole (`is_unbroken`). Or log cancels, sweeps and timers under this doubt, as they can only end orders.

**Open.** No fix has been tried.

**Test.** `restarted_sequencer_needs_builder.py`.
