# A mandate's old price trades after a line that cannot be parsed

A model found it on real processes, in 0.5.0. Open, and no fix has been tried.

**How it showed.** A line had `NaN`, a trailing comma or a byte order mark. `quote` refused it, and the old price sold 6 s later.

**Cause, traced by reading.** A parse error returns before the code that takes the quote off the book.

**Test.** `tests/repro/mandate_bad_line_keeps_price.py` and `tests/repro/mandate_keeps_old_price.py`, which are expected to fail.
