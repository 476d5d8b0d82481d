# Two daemons both called quotes on the same funds done

A model found it on real processes, in 0.4.0.

**How it showed.** Each quoted on its own exchange, and the quotes of one ended when those of the other traded.

**Cause.** Nothing held a note.

**Fix.** A row of [the log's table](../order-table.md) holds its note, at whichever exchange it is.

**Test.** `tests/repro/two_exchanges_one_phrase.py`.
