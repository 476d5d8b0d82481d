# A pause of seven seconds made an exit public

A model found it by pausing the only sequencer.

**How it showed.** `exit` demanded every note on the ledger, although the manual gives an outage ten seconds.

**Cause.** Only refusals were timed. Silence got two tries in all, however short they were or far apart.

**Fix.** Silence is timed like any other outage, and a receipt or a refusal for load starts the count anew.

**Test.** `tests/repro/exit_forced_by_short_pause.py`.

**Cost.** With a dead operator, an exit without `--force` begins about ten seconds later.
