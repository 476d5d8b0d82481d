# A restore from a machine with a fast clock let a restart lift later halts

A model found it on real processes, in the first [fix for halts during a restore](restore_trades_in_halted_market.md).

**Cause.** The restore dated rules that had no time by its own clock. Each new leader took them for later than the log's, and logged them again.

**Fix.** Of such rules, the sequencers get only the halts, dated just after the backup. The restore's last step logs the rest once. So no clock can lift a halt.

**Cost.** Below format level 2, a backup that a fast clock dated can bring a restored halt back after it was ended. With a slow clock, the halt may wait for the last step.

**Test.** `tests/repro/restore_clock_lifts_halt.py`.
