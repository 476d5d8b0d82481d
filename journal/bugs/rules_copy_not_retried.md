# A failed copy of the markets' rules was never tried again

Found by a model, first in the old exchange and then in the sequencer that took the rules over.

**How it showed.** A sequencer that could not write `logged-rules` warned once, and kept its old copy until the rules next changed. A restore in that time could [lift a halt](backup_lifts_halt.md).

**Fix.** It tries again each second. The operator's command still does not wait for a failing disk, because the log has the rules.

**Test.** `tests/repro/rules_copy_not_retried.py`.
