# A killed fill-or-kill order was shown as filled

A model found this on real processes. A purchase of 1 ETH traded nothing, and had the status `filled`.

**Cause.** Its plan would have left a sliver, and so ended as `Dust`, which wallets show as filled. Killing it dropped the fills and kept the cause. The same cause was also sent ahead of the verdicts on an order's fills, which the log may refuse.

**Fix.** A killed order ends as `Indivisible`, and ends no maker for fills that it did not make. The book closes an order as `Dust` only once the log has taken its fills.

**Test.** `killed_fok_shown_filled.py`, `a_killed_order_does_not_end_as_dust` and `an_order_ends_as_dust_only_once_the_log_has_taken_its_fills`.

**Cost.** An order that leaves dust ends one round trip later.

**Left as it is.** Such an order is still killed, because the log takes only fills that finish it exactly. Orders that 0.5.0 ended keep their wrong status, beside a right `filled` of zero.
