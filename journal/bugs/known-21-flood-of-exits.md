# A flood of valid exits delays another without bound

A model found it by reading.

**Cause.** A block takes 8,192, and accounts and their gas are free.

**Open.** No order of the pool was found that a flood of free accounts cannot fill.

**Test.** `a_flood_of_valid_revocations_delays_no_other` is expected to fail.
