# A few cancels froze the daemon while the wallet's disk hung

A model found it on real processes at 6509d22. After as many `POST /cancel` calls as the daemon had cores, `DELETE /quotes` was not read, and the quote sold.

**Cause.** Each saved its outcome on one of the threads that serve calls.

**Fix.** It saves on a thread of its own.

**Test.** `tests/repro/cancels_hang_daemon.py`.

**Cost.** None.
