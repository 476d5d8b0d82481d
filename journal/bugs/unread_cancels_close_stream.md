# An exchange closed a connection that had about 4,500 unread cancels

A model found it by reading 0.4.0.

**How it showed.** It was never seen on real processes.

**Cause.** The exchange stopped reading to slow a sender, and `h2` closes a connection with that many unread frames.

**Fix.** A member keeps reading, and rejects what it will not take.

**Test.** `tests/repro/unread_cancels_close_stream.py`.
