# The Python client takes a lasting refusal for a timeout

A model found it on real processes, in 0.7.0.

**How it showed.** After one timeout, every repeat of an order beyond a token's volume raised `RequestTimeout`.

**Cause.** The client took every status 403 for a word on one attempt.

**Fix.** An error whose `kind` is `refused` is final, whatever its status.

**Test.** `tests/repro/refused_repeat_times_out.py`.
