# A broken fill vanishes from its wallet

A model found it on real processes, in 0.5.0.

**How it showed.** After a freeze, the second of two purchases had no row in `history`, and `challenge` left its receipt out.

**Cause, traced by reading.** A command's last fills enter the wallet's state in the next command, which first removes the broken receipts before them. The fill's input is then unknown, and the fill is dropped.

**Fix.** An action of the desk's whose note is unknown is replayed on the notes that the broken and disowned receipts would have made. If it fits there, it shares their fate. A fill that the wallet first takes after a freeze is broken at once.

**Test.** `tests/repro/broken_fill_vanishes.py`.
