# The status said that trades were taken while the only gateway lacked its key

A model that did not write the code found it on real processes. The gateway had missed `rotate-key unsealing`. `cluster status --check` passed, and `/ready` blamed the sequencers.

**Cause.** A gateway's `Status` only passed on the sequencer's, and its outage was a flag with no cause.

**Fix.** The outage holds its cause. `/ready` gives that, and so does `waiting_for` in a gateway's `Status`, which the command and the page read.

**Test.** `tests/repro/status_misses_keyless_gateway.py`.

**Cost.** A gateway's `Status` no longer says what the sequencer waits for.
