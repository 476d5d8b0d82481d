# An overload ends the quotes that a maker moves

A model found it on real processes, in release 0.7.0.

**How it showed.** While other traders flooded an exchange, up to 45 of a maker's 64 moves were refused as `busy`, which ended those quotes.

**Cause.** A move beyond a quote's limit needs a new row. The leader shed that like any order, and the desk withdrew the quote at once.

**Fix.** The desk signs such a row again for as long as its call waits, as it does one that came too late.

**Test.** `overload_ends_moved_quotes.py`.
