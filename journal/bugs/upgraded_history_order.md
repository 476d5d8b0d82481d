# After an upgrade, history listed deposits after what spent them

A model that did not write the code found it.

**How it showed.** A wallet from 0.3.0 listed a withdrawal before its deposit, and date limits dropped its rows in silence.

**Cause.** An entry with no receipt had no height, and was placed at its settlement.

**Fix.** It is placed no later than the entries that settled after it. A date limit warns when it meets rows with no time.

**Tests.** `tests/repro/upgraded_history_order.py`, which needs release 0.3.0, and the test in `statement.rs`.

**Cost.** Nothing measurable.
