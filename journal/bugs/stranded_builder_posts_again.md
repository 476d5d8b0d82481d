# A stranded builder posts a lost batch after all

A model found it on real processes, in 0.5.0. Open, and no fix has been tried.

**How it showed.** A sequencer went back unnoticed. After 24 s with no sequencer, a builder posted the lost batch, which broke a new receipt.

**Cause, traced by reading.** A builder goes on once the ledger has a piece under its batch's number, even if that piece is the rival batch's.

**Test.** `tests/repro/stranded_builder_posts_again.py`, which is expected to fail.
