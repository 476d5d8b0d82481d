# A builder that fails at each first batch keeps admission open, and one bad sector does that for ever

A language model found this. Script: `bad_sector_stops_builder.py` (needs `cc`, and files in memory).

**It takes** one ordinary fault: one unreadable sector (EIO) in `notes-0` of the only builder, and one spend of a note in it.
A preloaded library fails the reads, until the sector is written or cut off. The program is unchanged.

**Got.** The builder "starts again from the ledger" three times a second, for as long as it is watched, and nothing settles.
Each start opens admission for a moment, so some trades go on getting receipts even after earlier ones have passed their deadline.
The same sector as zeros (the control) is mended at the first try.

```
FAIL: after 62 blocks the builder has not mended the sector, and has started again 194 times
FAIL: 63 trades got receipts 31 to 60 blocks after the damage, while nothing settled
FAIL: 165 receipts were late
```

**Cause.** There are two.
1. `NoteTree::open_part` (`crates/store/src/notes/mod.rs:161`) cuts the leaves off only after a wrong hash. A read error is just
   returned, and the start reads only the last tiles, so it succeeds and meets the same sector again.
2. The only check of the oldest receipt's real age is the builder's (`Tracker::age_of`, `crates/settlement/src/tracker/mod.rs:298`).
   With no built batch it is `Building::in_hand`, which `resume` and every restart set to zero.
   By reading, the same holds for a builder that is killed at each first batch (`veil@.service` has `Restart=always`), and for a batch that cannot be built.

**Fix worth trying.** Have the sequencers' leader close admission by its own `deadline_used` (`Core::summary` has it), whatever the builder says.
And treat a read error in a tier like a wrong hash.

2 of 2 with `veil-unproven` and 1 of 1 with `veil`. The control passed 2 of 2.

**Half fixed.** The sequencers' leader now gives admission the age of the oldest receipt that is not built, so no receipt is given after 22 blocks. Before, the script found 63 receipts from 31 to 60 blocks after the damage, and now it finds none. The builder still does not mend the sector, and 164 earlier receipts were late.

**Test.** `bad_sector_stops_builder.py`.
