# Setting or hard-cancelling 4,096 quotes took minutes

A model found it on real processes, in 0.4.0.

**How it showed.** `POST /cancel` could also take 15 s under load.

**Cause.** The wallet looped over all notes for each note.

**Fix.** In [the desk](../order-desk.md), notes and orders are indexed.

**Test.** `tests/repro/hard_cancel_takes_a_minute.py` asks for one call that is done within the product's own deadline. Release 0.4.0 had no deadline, and so passes it slowly.
