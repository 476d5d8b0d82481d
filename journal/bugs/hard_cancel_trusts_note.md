# A hard cancel of another device's order spent the note that its exchange named

A model found it by reading. A script showed it.

**How it showed.** A relay swapped the ids of two orders. `cancel ID --hard` was `done`, and the order then filled.

**Cause.** Only the directory that signed an order knows its notes. Another took the exchange's word.

**Fix.** The wallet asks for the order's next link before it cancels. A link that it signed with that order's tag, or that follows from the order's fills, proves the note.
Without one, it spends every note that could back the order. If one of those backs another open order, it is refused instead, and names `cancel --all --hard`.

**Test.** `tests/repro/hard_cancel_trusts_note.py`.

**Cost.** One more round trip. An order that has already ended has no next link, so its hard cancel from another device can cost several moves, or be refused. The state lists its own orders that can never fill, which cost nothing.

**Since the order table.** Only the log's signed answers decide an order. `tests/repro/hard_cancel_trusts_note.py` has a relay change those answers.
