# The daemon ignores an expiry, and misnames three causes

A model found it on real processes, in 0.5.0.

**How it showed.** An immediate order for 100 ms traded after 700. An expired quote was `cancelled`, a lack of funds was `invalid_request`, and a forbidden order got 409.

**Cause, traced by reading.** The desk does not use `expires` for an immediate order. Two paths for quotes drop the true cause, and an order's failure is returned before its token is checked.

**Fix.** An immediate order's ticket now ends by its `expires`. A quote that the desk ends because its time is up counts as expired. A refused setting keeps the desk's own cause, and a token's limits are checked before any other failure is reported.

**Test.** `tests/repro/daemon_small_slips.py`.
