# A view key gives some old rows a wrong time

A model found it on real processes, in 0.5.0.

**How it showed.** Of 500 withdrawals under 0.4.0, five had a time that was up to six blocks off, and was called exact.

**Cause, traced by reading.** Those times are masked under the phrase's seed. A viewer decrypts noise, and believes it if it falls within the batch's life.

**Fix.** A watching folder ignores the moments of rows from before the fifth rules, and calls their times approximate. It does so when it lists them, so rows that are already saved are mended too.

**Test.** `tests/repro/viewer_misdates_old_rows.py`.
