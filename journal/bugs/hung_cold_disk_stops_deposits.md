# One ledger replica's hung cold disk held up deposits

A model that did not write the code found it on real processes. After sixteen reads of old blocks from a replica whose cold disk hung, a deposit took 59 s to become usable, in place of 4 s.

**Cause.** The stuck reads held every turn at the archive, so reads of recent blocks waited too. The replica still gave its status, so nodes stayed with it.

**Fix.** A read that has waited 3 s in which no other got a turn is answered as unavailable, and its caller asks the next replica. A line that is long but moves is left alone.

A read that itself meets the hung disk, as a wiped builder's can, used to wait for a minute. It is now answered so after 10 s. On real processes, such a builder was ready after 10 s in place of 60.

**Tests.** `a_read_is_sent_elsewhere_while_every_turn_is_held_by_one_that_hangs` and `a_read_that_hangs_is_itself_sent_elsewhere` in `veil-ledger`. The finder's script needs `bindfs`, so CI does not have it.

**Cost.** Sixteen sound reads that all take over 3 s also send other callers on. One that takes over 10 s is made again.
