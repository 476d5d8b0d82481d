# A crashed daemon's quote arrived after the restart, and stood unlisted

A model found it on real processes at 6509d22. A relay held the old connection's data until the new daemon had started. `DELETE /quotes` gave 200, and the quote sold.

**Cause.** A daemon cancelled only the leftovers that the exchange listed.

**Fix.** It also cancels each order that its log has as signed with no result, which bars that id.

**Test.** `tests/repro/crashed_quote_lands_late.py`.

**Cost.** One cancel for each such order, on each new stream.
