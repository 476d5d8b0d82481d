# A far expiry panics the wallet

A model found it on real processes, in changes that had not been released. It broke W3 and W6.

**How it showed.** `sell --expires 9999y` exited 101, and so did `orders` and `cancel --all` after it.

**Cause.** `OrderRow` passes the unbounded deadline to `times::shown_to_the_second`, which cannot show a year past 9999.

**Fix.** `expires_at` is the earlier of the ticket's deadline and the signature's end.

**Tests.** `tests/repro/far_expiry_panics_wallet.py`.
