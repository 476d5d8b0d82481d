# One note could fill the room for orders that have just ended

A model suspected it, and a test of the table showed it.

**Cause.** An ended row keeps its room for a minute, and to open and cancel an order costs nothing. A lone exchange's share takes about 130,000 orders a second to fill, which is under one client's rate. With more exchanges it takes fewer. Nobody could then rest an order there.

**Fix.** From format level 2, the last eighth of that room is rationed by note (rule M32). It uses the allowances that marks already had. Keys are free, so a bound for each trader would not hold, but a new note costs a fee.

**Cost.** While seven eighths are used, each note opens at most 32 orders a minute, and shares those with its marks. Before, resting orders were unlimited up to fifteen sixteenths, and then all refused.

**What remains.** About 16,000 notes can fill a lone exchange's last part. Busy quotes are held back along with the flood.

**Test.** `m32_one_note_that_opens_and_cancels_without_end_leaves_room_for_other_notes`.
