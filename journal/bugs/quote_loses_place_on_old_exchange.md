# A quote loses its place at an exchange of 0.5.0

A model found it on real processes, in changes that had not been released. It broke E1.

**How it showed.** Eleven seconds after a setting, a later order at the same price traded first.

**Cause.** `state_quote` extends a setting by repeating its revision, which 0.5.0 ignores. The quote expires, and is stated again at the back.

**Fix.** The `Set` that extends a quote has the next revision, which keeps the quote's place at an exchange of either release.

**Tests.** `tests/repro/quote_loses_place_on_old_exchange.py`.
