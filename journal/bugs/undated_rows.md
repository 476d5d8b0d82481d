# Waiting exits had no time

A model that did not write the code found it.

**How it showed.** `--since` left them out, and `--until` a day in 2020 listed them.

**Cause.** Open entries had no height.

**Fix.** A waiting exit has the time of its arrival in the inbox, a parked note that of the latest demand, and a dropped deposit that of its signing. The exit of a note that a receipt has spent is no longer listed.

**Tests.** `tests/repro/undated_rows.py`.

**Cost.** Nothing measurable.
