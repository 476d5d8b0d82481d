# `DELETE /quotes` succeeded while a crashed daemon's quote stood

A model found it on real processes at 4594b78. A daemon crashed, and started again while the exchange was away. `DELETE /quotes` gave 200, the daemon stopped with status 0, and the quote sold later.

**Cause.** With no quote of its own, the daemon asked nobody. It had not yet been able to cancel those of the one before.

**Fix.** If the log has quotes that have not expired, a cancel of all quotes fails until every exchange has been in reach at once. A stream counts as up only when it has cancelled them.

**Test.** `tests/repro/delete_misses_leftover_quotes.py`.

**Cost.** The log does not say which quotes ended. So after a crash, a daemon that starts while an exchange is away gives 503 there for up to 50 minutes. An orderly stop [leaves a mark](orderly_stop_needs_old_exchange.md) that prevents this.
