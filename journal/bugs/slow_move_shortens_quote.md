# A move that waits for a slow disk leaves a quote less than half of its `expires`

A model found it on real processes at 6509d22. A quote of 10 s was 4.5 s old, its move waited 4 s for the disk, and it ended 1.5 s after the answer.

**Cause.** Whether a quote is young enough to move is judged before the call's log is synced.

**Open.** No fix was built, and there is no test. Counted from the call's arrival, the half is kept.

**Since the order table.** A setting states its own end, which is its whole `expires` after the call's arrival. `tests/repro/slow_move_shortens_quote.py` plays the case above.
