# After an orderly stop, a daemon on another exchange could not cancel while the old one was down

A model found it on real processes at f447da63, which caused it and was never released. No quote stood, but `DELETE /quotes`, a cancel of all and the timer failed, and the daemon stopped with status 1.

**Cause.** The log did not say that quotes had ended, so all unexpired ones counted as leftovers and kept their exchange on the wallet's list.

**Fix.** A stop whose cancels were all confirmed logs an ended call with no results. No real call has that shape, and the format is the same. Quotes before it are not leftovers.

**Test.** The second half of `tests/repro/leftover_on_unnamed_exchange.py`.

**Cost.** A stop waits up to 1 s for the disk.

**What remains.** A daemon that is killed leaves no mark, even if it had no quote. If the stop [interrupts a setting](repeat_asks_other_exchange.md), the old exchange stays on the list until that is repeated.
