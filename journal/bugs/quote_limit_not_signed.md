# A quote shows a limit that was not signed

A model found it on real processes, in 0.5.0.

**How it showed.** A quote that was signed at 1,000 was set again with a limit of 2,000. It showed 2,000, and its row still had 1,000.

**Cause, traced by reading.** The desk keeps any row that allows the new setting, and reports the limit that was asked for.

**Fix.** A setting gets a new row if the old one has a worse limit. It also gets one if the old row has over four times its amount left.

**What failed.** The first fix also signed anew whenever the row had over four times the amount left. A row starts at exactly four times, so any setting of what a fill had left was signed again.
`veil load --through exchange` then made 76 of 2,400 trades with a slow sequencer, where it had made all. No test in CI showed that, and the control of `load_queues_behind_poor_maker.py` did. A whole fix must sign for less than the bound that it keeps.

The second fix does that. A row that is signed because its quote has shrunk has twice the amount, so the quote must halve before it is signed again.
The load tool chooses a size to sign and shows parts of it, down to nothing, between the messages of its trades. No bound on the latest amount fits that, so its desks keep their signed sizes. Its figures therefore leave out what shrinking costs a daemon.

The load tool also relied on a tighter limit not being signed, and lost 40 of a test's 302 trades. That was first taken for a lack of cores. It now rounds its limit the other way.

**Cost.** A quote with no `limit` is signed anew for each change of price, where it was only for those towards the other side. That costs a round trip to the log, and no fee. So does the first smaller amount after a quote has been signed with its full room. While the operator refuses trades, such a setting is refused too.

**Test.** `tests/repro/quote_limit_not_signed.py`. The simulator has `a_tighter_limit_is_signed` and `a_smaller_amount_leaves_at_most_four_times_as_much_signed`, and two more for quotes that shrink.
