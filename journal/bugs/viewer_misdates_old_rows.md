# A view key gives some old rows a wrong time

A model found it on real processes, in 0.5.0. Open, and no fix has been tried.

**How it showed.** Of 500 withdrawals under 0.4.0, five had a time that was up to six blocks off, and was called exact.

**Cause, traced by reading.** Those times are masked under the phrase's seed. A viewer decrypts noise, and believes it if it falls within the batch's life.

**Test.** `tests/repro/viewer_misdates_old_rows.py`, which is expected to fail.
