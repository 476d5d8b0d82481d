# What a challenge took for a given-up receipt paid for later lateness

**Found by.** A model, by reading.

**Cause.** A challenge of an overdue receipt pays for its late blocks ahead, as credit for the batch that will settle late. After a rebuild that batch never comes, so the credit covered the next outage, which burned nothing.

**Fix.** Under the fourth rules the credit ends with the first batch whose deadline is not before the last such challenge.

**Tests.** `c6_what_was_paid_for_a_receipt_that_never_settled_pays_for_no_later_lateness`.

**Cost.** None.
