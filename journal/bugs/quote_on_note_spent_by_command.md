# A quote was done on a note that a command had spent

Found by a model that tested the real programs, and got round [an earlier fix](quote_on_spent_note.md).

**How it showed.** A command in the served directory spent an idle name's note. The name's next quote was done, the book showed it, and a taker got nothing.

**Cause.** A stream that had made many fills was spared the checks of a new order's note and signature.

**Fix.** Nobody is spared them. The daemon already takes another note when one is rejected.

**Tests.** `tests/repro/quote_on_note_spent_by_command.py`.

**Cost.** The signatures [were measured](../exchange-path.md#each-change-by-itself) at 2.8 ms of an order's median and a fifth more CPU on the leader, at 5,000 fills a second. The look-ups add a round trip, and were not measured.
