# A rerun of `exit` did nothing

A model that did not write the code found it.

**How it showed.** After a note was parked, a rerun exited 0 and left it there.

**Cause.** The round was skipped if the intent had any earlier call, and a request id repeated an unfinished outcome even with `--wait`.

**Fix.** Every run makes a round, and `--wait` goes on from an unfinished outcome.

**Tests.** `tests/repro/exit_rerun.py`.

**Cost.** Nothing measurable.
