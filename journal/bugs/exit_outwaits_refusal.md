# A passing refusal made `exit` show every note

A model that did not write the code suspected it from reading.

**How it showed.** While a prover restarted, `exit` demanded the notes on the ledger, which publishes their contents.

**Cause.** Any failure to withdraw led straight to a forced exit.

**Fix.** It tries again each second: for up to a minute if the operator is busy or a note was spent first, and for ten seconds if a part of the operator is down.

**Tests.** `tests/repro/exit_outwaits_refusal.py`, and the test in `departure.rs`.

**Cost.** With the provers or builders down for good, the demands go out ten seconds later.
