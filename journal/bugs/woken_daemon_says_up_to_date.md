# A daemon that had been frozen said `up_to_date` before it had caught up

A model found it on real processes at 6509d22. Just after it woke, `/fills` lacked a fill that was seconds old, and `/quotes` listed the sold quote as open.

**Cause.** Both went by whether the exchange had been found silent, which a frozen daemon never finds.

**Fix.** If the exchange's last answer is over 2 s old, both wait for the next, and are not `up_to_date` without it.

**Test.** `tests/repro/woken_daemon_says_up_to_date.py`.

**Cost.** Those two calls can wait for up to 2 s after a freeze or a new connection.
