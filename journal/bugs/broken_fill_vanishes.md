# A broken fill vanishes from its wallet

A model found it on real processes, in 0.5.0. Open, and no fix has been tried.

**How it showed.** After a freeze, the second of two purchases had no row in `history`, and `challenge` left its receipt out.

**Cause, traced by reading.** A command's last fills enter the wallet's state in the next command, which first removes the broken receipts before them. The fill's input is then unknown, and the fill is dropped.

**Test.** `tests/repro/broken_fill_vanishes.py`, which is expected to fail.
