# A rerun of `cancel --all` could leave the first run unfinished for ever

A model found it by reading, while it looked for relatives of [another](killed_as_it_prints.md). `tests/repro/cancel_alone_leaves_unfinished.py` shows it.

**Cause.** If the ledger takes over 2 s, a cancel reports the exchanges' answer without opening the wallet. So it did not see the interrupted run that it was a rerun of.

**Fix.** The name of a run's mark has a keyed hash of its terms, and such a cancel deletes the abandoned marks of its own terms.

**Cost.** None that was measured.
