# A refused withdrawal is paid after a rebuild

A model found it on real processes, as a gap in [an earlier fix](refused_withdrawal_paid_by_standby.md). Open, and no fix has been tried.

**How it showed.** A rebuild gave up the move that barred the id. The first folder still said `refused`, and another paid.

**Cause, traced by reading.** A saved refusal never checks that its bar stands.

**Test.** `tests/repro/broken_bar_is_paid.py`, which is expected to fail.
