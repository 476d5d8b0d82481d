# A token is checked too late, and only once

A model found it on real processes, in 0.5.0.

**How it showed.** An order in a forbidden market got 409 and used up its id. Another was placed after its token had been revoked.

**Cause, traced by reading.** An order's own failure is returned before its permit is checked, and a waiting call keeps its permit.

**Fix.** The permit is checked first. `token revoke` also tells the desk, which gives up whatever that token's calls have yet to place. The command returns once they all have outcomes.

**Cost.** If the daemon does not answer, `token revoke` takes 10 s, after which no earlier call can place an order.

**Test.** `tests/repro/token_small_slips.py`.
