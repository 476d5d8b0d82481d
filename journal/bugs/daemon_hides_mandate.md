# A daemon does not list an open mandate

A model found it on real processes, in 0.6.0-dev.

**How it showed.** `/orders` and `/quotes` were both empty and up to date, while a mandate was open.

**Cause.** `/orders` left out every quote, and `/quotes` has only the daemon's named ones.

**Fix.** `/orders` lists mandates.

One from another device passed for a quote in its last 51 minutes, until [tickets marked them](live_mandate_called_filled.md).

**Test.** `tests/repro/daemon_hides_mandate.py`.
