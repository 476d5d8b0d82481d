# A waking daemon placed an order after its feed had closed

A model found it on real processes, in 0.5.0.

**How it showed.** Calls waited for a paused daemon, and its feed with cancel on disconnect closed. On a very busy machine, it placed one of them when it woke.

**Cause.** Three causes were found by reading. A call could be read before the feed's end. A connection was dated by when it was accepted, so it seemed newer than the session's end. Any message renewed the session, even an old pong or the frame that closed the feed.

**Fix.** A call waits until each guarding feed has taken in all that its socket holds. The kernel dates connections. A session's age is checked before each call and each renewal, and a closing frame ends it.

**Test.** `no_order_that_is_waiting_rests_after_its_session_ends_or_all_are_cancelled` and `tests/repro/waking_daemon_passes_closed_feed.py`.

**Cost.** Each call makes one system call for each guarding feed, and waits about a millisecond if a pong is unread.
