# A trim ended a quote for good in a halt or after a new tick

Found by a model, testing unreleased code on real processes.

**How it showed.** A call needed a quote's proceeds while its market was halted. The call was done with no warning, and the quote was gone.

**Cause.** The daemon cancelled the quote before it knew that the rest could go back, and dropped the refusal.

**Fix.** Trimming was [taken out](../immediate-orders.md). Such a call is refused, and the quote stays.

**Tests.** `funds_in_a_quotes_note_stay_there_until_it_ends`.

**Cost.** A quote's proceeds cannot be used until the quote ends.
