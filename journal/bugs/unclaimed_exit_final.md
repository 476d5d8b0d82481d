# History called an unpaid exit final

A model that did not write the code found it.

**How it showed.** After a freeze, parked notes were listed as final exits.

**Cause.** Every open entry counted as final once the rollup was frozen.

**Fix.** An open entry is `queued`. After a freeze every final claim is closed, whichever device made it.

**Tests.** `tests/repro/unclaimed_exit_final.py`.

**Cost.** Nothing measurable.
