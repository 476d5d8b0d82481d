# A command that waited for a stalled daemon placed its order after a cancel of all

A model found it on real processes, before the new order path was released.

**How it showed.** `sell` was started, `cancel --all` was done a second later, and the sale filled once the daemon woke.

**Cause.** The call counted as made when the daemon first answered.

**Fix.** A command also says when it was given, and its order is as of then. Its deadline still counts from its arrival, or catching up with the ledger
would use up an immediate order's two seconds.

**Test.** `tests/repro/waiting_command_outlives_cancel.py`.
