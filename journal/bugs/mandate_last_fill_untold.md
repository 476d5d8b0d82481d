# `quote` misses a mandate's last fill

A model found it on real processes, in 0.5.0.

**How it showed.** The mandate was bought whole while its connection was down for 2 s. Its total stayed at 0.

**Cause, traced by reading.** The exchange no longer has the ended row, and the delegate then keeps its old total.

**Fix.** Every member remembers the totals of the last 65,536 quotes that ended, and tells a delegate. If the exchange does not know, and the delegate's stream has had a gap, `quote` prints `filled` as `null`.

**Cost.** `DelegateNews::filled` is now an `Option`.

**Test.** `tests/repro/mandate_last_fill_untold.py`. The book has `a_delegate_is_told_what_its_ended_quote_had_traded`.
