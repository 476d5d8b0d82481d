# A quote moved before its call was saved, so the repeat sold again

A model found it on real processes at 4594b78. With the wallet's disk full, a setting got 504, took effect and sold. After a restart its repeat was a new call, and sold the amount again.

**Cause.** A round waited for the log only if it placed an order. A repricing bears no id of its call, so nothing else showed that the call had run.

**Fix.** A round that moves a quote to another price also waits for the log. Cancels still wait for no disk.

**Test.** `tests/repro/unsaved_move_sells_twice.py`.

**Cost.** A move leaves after one sync, where the sync and the trip to the exchange used to overlap.
