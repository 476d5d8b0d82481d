# Admission counts the whole of a block that pieces can only half fill

A model found it.

**How it showed.** With blocks that hold just under two posts, the slowest receipt took 31 to 33 blocks with no fault, against 26. None was late.

**Cause.** `Tracker::posting` divides the bytes by the block's capacity, but a block ends at the first piece that does not fit.

**Open.** No fix has been tried. Counting only the whole pieces of a block should do.

**Test.** `half_empty_blocks_overfill_admission.py`. Its margin is thin, so it can pass by chance.
