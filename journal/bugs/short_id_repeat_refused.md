# The repeat of a request with a short id fails

A model found it on real processes, in 0.5.0.

**How it showed.** A `/replace` and a `/cancel` were done, and their later repeats got 504 and 409.

**Cause, traced by reading.** The short id is resolved before the request id is looked up, and only the last 1,024 ended orders are searched.

**Fix.** The folder records which order a request meant by its short id, and a repeat asks for that first. So a repeat cannot hit a later order with the same first digits either.

**Test.** `tests/repro/short_id_repeat_refused.py`.
