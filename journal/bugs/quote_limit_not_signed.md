# A quote shows a limit that was not signed

A model found it on real processes, in 0.5.0.

**How it showed.** A quote that was signed at 1,000 was set again with a limit of 2,000. It showed 2,000, and its row still had 1,000.

**Cause, traced by reading.** The desk keeps any row that allows the new setting, and reports the limit that was asked for.

**Fix.** A setting gets a new row if the old one has a worse limit. A smaller amount still keeps the old row, so that part is open.

**What failed.** The first fix also signed anew whenever the row had over four times the amount left. A row starts at exactly four times, so any setting of what a fill had left was signed again.
`veil load --through exchange` then made 76 of 2,400 trades with a slow sequencer, where it had made all. No test in CI showed that, and the control of `load_queues_behind_poor_maker.py` did. A whole fix must sign for less than the bound that it keeps.

The load tool also relied on a tighter limit not being signed, and lost 40 of a test's 302 trades. That was first taken for a lack of cores. It now rounds its limit the other way.

**Cost.** A quote with no `limit` is signed anew for each change of price, where it was only for those towards the other side. That costs a round trip to the log, and no fee.

**Test.** `tests/repro/quote_limit_not_signed.py`. The simulator has `a_tighter_limit_is_signed` and `a_smaller_amount_leaves_at_most_four_times_as_much_signed`, which is expected to fail.
