# Replacing a triggered stop makes it wait again

A model found it on real processes, in 0.5.0.

**How it showed.** A triggered stop rested as the best ask. Its replacement should have sold, but left the book.

**Cause, inferred.** Only the exchange is told of a trigger, so the desk copies the stop into the new row.

**Fix.** When a row replaces a triggered one and has the same stop, the exchange triggers it at once. A read by the desk would not do, because the trigger can come while the replacement is on its way.

**What is left.** Standbys note the inheritance too, but the log does not. It is lost if every member restarts between the replacement and its trigger.

**Test.** `tests/repro/replace_undoes_trigger.py`. The book has `the_replacement_of_a_triggered_stop_enters_under_either_leader`.
