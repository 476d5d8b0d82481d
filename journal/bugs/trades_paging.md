# Paging trades by time lost most of them

A model found it on real processes, in 0.5.0.

**How it showed.** One order made 30 trades in one millisecond. Pages of ten by `since` gave only ten of them.

**Cause.** A page could end inside a millisecond.

**Fix.** A page that starts at `since` ends with a whole millisecond. If the millisecond at `since` alone would fill a page of two or more, the next one is added, for bots that go on from the last time itself.

**Test.** `tests/repro/trades_paging.py`. `clients/python/tests/test_paging.py` tries other sizes.

**Cost.** A page can be longer than its `limit`.
