# A refused withdrawal is paid after a rebuild

A model found it on real processes, as a gap in [an earlier fix](refused_withdrawal_paid_by_standby.md).

**How it showed.** A rebuild gave up the move that barred the id. The first folder still said `refused`, and another paid.

**Cause, traced by reading.** A saved refusal never checks that its bar stands.

**Fix.** It is that of [the old refusals](old_refusal_binds_one_folder.md): a rerun looks for the bar, and makes it again if it is gone. Another folder that comes first can still pay, as after any broken receipt, and the first folder then says `done` too.

**Weighed and not built.** A bar on the ledger would outlast a rebuild. A register for each id would show a replica when each withdrawal is made, as every one would have to read it.
One register for the phrase, which every command reads, would not. It needs a saved place in that list, and so a new format of the wallet's state.

**Test.** `tests/repro/broken_bar_is_paid.py`.
