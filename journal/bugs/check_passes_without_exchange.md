# `status --check` passes with no exchange

A model found it on real processes, in 0.5.0. Open, and no fix has been tried.

**How it showed.** The check exited with 0 while every order failed. The tests' own clusters rely on this, so a fix must change them too.

**Cause, traced by reading.** The verdict requires that all exchanges work, which holds for an empty list.

**Test.** `tests/repro/check_passes_without_exchange.py`, which is expected to fail.
