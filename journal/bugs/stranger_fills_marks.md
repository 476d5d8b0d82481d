# One trader used up the room for marks

A model found this on real processes. A trader with one small order barred 90,000 unused ids a second. After 47 s nobody else could set a timer, sweep one market or get a refusal.

**Cause.** Half of the room was kept for traders with a row, but any one of them could take it all.

**Fix.** From [format level 2](../table-levels.md), bars in bulk get only an eighth of a share, and long timers only a part. Past those, and past half for any mark, a trader draws on an allowance of the notes that its rows hold. A sweep of one market that ends a row needs no room.

**Test.** `stranger_fills_marks.py`, and the three tests of rule M33 in `levels.rs`.

**Cost.** While the room is crowded, a trader gets 32 marks a minute for each of up to 16 open orders.

**Not chosen.** A share for each trader does not hold, as keys are free and one note can open a row under each in turn.

**What is left.** A flood of single requests under new keys can still fill the first half, and so refuse marks to traders with no open order. Filling the second half takes tens of thousands of funded notes, or about a thousand that add long timers for hours.
