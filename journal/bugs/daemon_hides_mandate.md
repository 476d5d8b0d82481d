# A daemon does not list an open mandate

A model found it on real processes, in 0.6.0-dev.

**How it showed.** `/orders` and `/quotes` were both empty and up to date, while a mandate was open.

**Cause.** `/orders` left out every quote, and `/quotes` has only the daemon's named ones.

**Fix.** `/orders` lists mandates.

**What is left.** A row does not say that it is a mandate's. So one from another device passes for a quote in its last 51 minutes, and needs `all=true`.

**Test.** `tests/repro/daemon_hides_mandate.py`.
