# A read that timed out ended the Python feed silently

A model found it on real processes, in 0.5.0.

**How it showed.** After one `wait_for` had timed out, the feed ended with no error and without the next fill.

**Cause.** The messages came from a generator, which a cancelled read finishes.

**Fix.** They come from an iterator that has no state of its own.

**Test.** `tests/repro/timed_read_ends_feed.py`.
