# A cancel by name is `done` while a crashed daemon's quote stands on an exchange that is away

A model found it on real processes at 6509d22. The daemon restarted on another exchange. `DELETE /quotes` rightly gave 503, but `POST /quotes` with the old name was `done`.

**Cause.** A change by name asks only the daemon's present exchange.

**Fix.** A call that cancels the name of such a quote is `unknown` while another exchange is away, unless this daemon has set that name since.

**Test.** `tests/repro/cancel_by_name_misses_leftover.py`.

**Cost.** The call's other changes are made, but their results are not told until a repeat succeeds. An exchange that was [never used](repeat_needs_unused_exchange.md) counts too.

**What remains.** A setting of that name is `done` while the old quote stands, and so are later cancels of it. To fail those would stop a bot from quoting on the exchange that works. `DELETE /quotes` still tells the truth.
