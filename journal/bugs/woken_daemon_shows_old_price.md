# A daemon that woke showed an old price

`a_daemon_follows_an_exchange_whose_members_all_move_even_if_it_sleeps_through_it` once got an ask that had been cancelled.

**Cause.** A paused daemon reads what has lain in its socket, takes that for a sign of life, and can answer `GET /book` before it reads that the stream has ended. This was found by reading the code.

**Fix.** After a silence of two seconds, a call for prices waits for 400 ms, in which the backlog is read.

**Test.** `a_daemon_that_wakes_shows_no_price_that_lay_unread`. The fault is a race, so the test would find it only now and then. The older test also expected a cancel to show
in another wallet's prices at once, which nothing promises, and it would have passed on the empty book from before the sleep. It now waits for a price that only the new members know.

**Weighed and dropped.** Dialling anew would be exact, but it ends the stream's guard after a pause that the guard should outlast.
