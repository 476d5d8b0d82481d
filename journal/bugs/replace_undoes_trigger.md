# Replacing a triggered stop makes it wait again

A model found it on real processes, in 0.5.0. Open, and no fix has been tried.

**How it showed.** A triggered stop rested as the best ask. Its replacement should have sold, but left the book.

**Cause, inferred.** Only the exchange is told of a trigger, so the desk copies the stop into the new row.

**Test.** `tests/repro/replace_undoes_trigger.py`, which is expected to fail.
