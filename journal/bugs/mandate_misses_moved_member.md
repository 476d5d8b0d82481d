# A mandate does not follow a member that has moved

A model found it on real processes, in 0.5.0.

**How it showed.** Once the moved member led, a daemon's quote came back, but the mandate stayed off the book.

**Cause, traced by reading.** The delegate reads the members' addresses only at its start.

**Fix.** The delegate reads the directory every 2 s, as a desk does, and keeps links to the members that it lists.

**Test.** `tests/repro/mandate_misses_moved_member.py`.
