# `quote` misses a mandate's last fill

A model found it on real processes, in 0.5.0. Open, and no fix has been tried.

**How it showed.** The mandate was bought whole while its connection was down for 2 s. Its total stayed at 0.

**Cause, traced by reading.** The exchange no longer has the ended row, and the delegate then keeps its old total.

**Test.** `tests/repro/mandate_last_fill_untold.py`, which is expected to fail.
