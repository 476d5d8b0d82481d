# A cancelled mandate opened again

A model found this on real processes. A second folder repeated a mandate's request 65 s after its cancel. The mandate opened again, and its old file sold 10 ETH.

**Cause.** A mandate is a quote, and the log stored no quote's id. That suits random ids, but a mandate's follows from its request id.

**Fix.** From [format level 2](../table-levels.md), the log stores a quote's id unless the row was replaced. Replacements are the rows that come by the hundred, and no desk replaces a mandate.

**Test.** `mandate_placed_again.py` and `m6_a_quotes_id_is_stored_unless_it_was_replaced`.

**Cost.** Each quote's last row now takes one stored id. A mandate that ended before the level was raised is still forgotten.

**Not chosen.** A flag in the ticket would have changed a signed format, and left out the mandates of older wallets.
