# A cancel by name is `done` while a crashed daemon's quote stands on an exchange that is away

A model found it on real processes at 6509d22. The daemon restarted on another exchange. `DELETE /quotes` rightly gave 503, but `POST /quotes` with the old name was `done`.

**Cause.** A change by name asks only the daemon's present exchange.

**Open.** No fix was built. To fail such calls until the old quotes expire would stop a bot from quoting on the exchange that works.

**Test.** `tests/repro/cancel_by_name_misses_leftover.py` is expected to fail.
