# `--json` printed nothing for a mistyped account, and left out what stayed behind

A model that did not write the code found it.

**How it showed.** A wrong checksum gave empty standard output. `withdraw all` told only in its text of funds that it left, and named one of several payees.

**Cause.** The parser ended the program first, and the JSON lacked the fields.

**Fix.** A wallet command line that cannot be parsed prints a failure as JSON, still with status 2. A withdrawal has `left_behind` and `payees`.

**Tests.** `tests/repro/json_gaps.py`.

**Cost.** Nothing measurable.
