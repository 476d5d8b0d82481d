# A hard cancel of a filled order ended another order

A model found it on real processes, in 0.4.0.

**How it showed.** A sale stood on the proceeds of a filled purchase, and `cancel --hard` of the purchase ended it.

**Cause.** The purchase's unused links still named that note.

**Fix.** A row that has ended in [the log's table](../order-table.md) never fills again, and nothing else can spend a note that an open row holds.

**Test.** `tests/repro/hard_cancel_of_filled_ends_other.py`.
