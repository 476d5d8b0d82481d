# After a rebuild, a real fill never reached the record

Found by a model, testing the released code on real processes.

**How it showed.** A rebuild gave up a recorded fill. The next fill of the same note was final, but never announced, and the given-up one stayed unmarked.

**Cause.** Fills were told apart by the spent note alone, and nothing ever took one back.

**Fix.** Two fills of one note are told apart by the commitments in their receipts. Once a recorded fill's place on the ledger or its deadline has passed, it is held against the wallet's own trades. If it is not among them, a numbered entry voids it.

**Tests.** `tests/repro/fill_lost_after_rebuild.py` and `a_broken_fill_is_voided_once_with_the_later_ones_of_its_line`.

**Cost.** The daemon keeps the promise of each fill in memory until it is final. Entries have one more field.

**Not taken.** A new type of message for the void would be skipped by existing bots, whose positions would stay wrong. So it is a `fill` with the other side.
