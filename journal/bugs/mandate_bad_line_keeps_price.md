# A mandate's old price trades after a line that cannot be parsed

A model found it on real processes, in 0.5.0.

**How it showed.** A line had `NaN`, a trailing comma or a byte order mark. `quote` refused it, and the old price sold 6 s later.

**Cause, traced by reading.** A parse error returns before the code that takes the quote off the book.

**Fix.** Every refusal now takes one path. It withdraws each mandate whose id is in the line's text, or all of them if there is none. A byte order mark and a blank line are no errors, and the rest of an overlong line is skipped.

**Test.** `tests/repro/mandate_bad_line_keeps_price.py` and `tests/repro/mandate_keeps_old_price.py`.
