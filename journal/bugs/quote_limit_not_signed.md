# A quote shows a limit that was not signed

A model found it on real processes, in 0.5.0. Open, and no fix has been tried.

**How it showed.** A quote that was signed at 1,000 was set again with a limit of 2,000. It showed 2,000, and its row still had 1,000.

**Cause, traced by reading.** The desk keeps any row that allows the new setting, and reports the limit that was asked for.

**Test.** `tests/repro/quote_limit_not_signed.py`, which is expected to fail.
