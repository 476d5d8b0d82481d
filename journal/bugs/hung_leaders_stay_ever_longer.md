# Each leader whose disk hung stayed longer than the last

A model that did not write the code found it on real processes. It hung the disk of one leader after another, and the hand-overs took 5, 5, 9, 13, 31, 43 and over 100 s.

**Cause.** A member is judged for ten minutes by the delay at which it gave way, and a successor must be four times quicker. The delay of a hang is its length, so the bar grew with each turn.

**Fix.** At most half a second is remembered.

**Test.** `a_member_that_gave_way_in_a_hang_takes_over_from_the_next_that_hangs` in `veil-replication`.

**Cost.** Under a load that delays any leader by over 2 s, and no follower, the lead goes round.
