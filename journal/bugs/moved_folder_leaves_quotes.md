# A quote outlived a restart in a moved folder

A model found it on real processes, in 0.5.0.

**How it showed.** After a crash and a move to another disk, the daemon neither listed nor cancelled its old ask.

**Cause.** A daemon knew its quotes only by a number that depends on the folder's inode.

**Fix.** A quote that the folder's records name is also its own, so the daemon lists it and cancels it as it starts.

**Test.** `tests/repro/moved_folder_leaves_quotes.py`.

**Cost.** Nothing tells a move from a copy, so a daemon on a copy ends the quotes that were open when the copy was made. A timer that was set before the move still fires, as the moved folder cannot stop it.
