# The repeat of a request with a short id fails

A model found it on real processes, in 0.5.0. Open, and no fix has been tried.

**How it showed.** A `/replace` and a `/cancel` were done, and their later repeats got 504 and 409.

**Cause, traced by reading.** The short id is resolved before the request id is looked up, and only the last 1,024 ended orders are searched.

**Test.** `tests/repro/short_id_repeat_refused.py`, which is expected to fail.
