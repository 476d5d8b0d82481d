# A busy connection fails its orders at once

A model found it on real processes, in changes that had not been released. It broke the two seconds of A16.

**How it showed.** A bot kept 100 immediate orders on their way. Thousands got 503 or 504 within a second.

**Cause.** `Reader` in `serve/arrivals.rs` moves `empty_at` only when the socket is empty, so every order counts from the start of the burst.

**Fix.** At each request the reader notes how many bytes have come so far. Any later byte came after that moment.

**Tests.** `tests/repro/busy_pipeline_misses_deadlines.py`.
