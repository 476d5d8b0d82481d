# After a crash, the repeat of a quotes call is `unknown` while an exchange that was never used is down

A model found it on real processes at f447da63, which caused it. The daemon restarted on the same, healthy exchange. At 6509d22 the repeat was `done` at once.

**Cause.** The log does not say where a call went. So [a repeat](repeat_asks_other_exchange.md) asks every exchange until one has the order, and [a cancel of an old quote's name](cancel_by_name_misses_leftover.md) needs them all.

**Open.** No fix was built. To ask only the exchanges on the wallet's list is not safe, as another command can drop one from it and earlier releases did not list the exchange of a quote. The change was not undone, because the old bug was worse: a setting that had sold was `refused`. The name can be set anew meanwhile.

**Test.** `tests/repro/repeat_needs_unused_exchange.py` is expected to fail.

**Since the order table.** A cancel goes to the log, and needs no exchange. `tests/repro/repeat_needs_unused_exchange.py` is no longer expected to fail.
