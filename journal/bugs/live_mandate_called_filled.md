# A mandate that could still trade was called filled

A model found it on real processes, in 0.5.0.

**How it showed.** Its bot had offered and sold 1 of 10 ETH. `orders` then left the mandate out, and it sold 9 more.

**Cause.** A quote that has traded its latest setting counts as filled, and the wallet applied that to mandates too.

**Fix.** A mandate whose setting is used up is `off_book`, with its signed terms.

**Test.** `tests/repro/live_mandate_called_filled.py`.

**The second fix.** A ticket did not say that it was a mandate's, so another device knew one only if it lasted for over 51 minutes. A mandate now sets its ticket's flag for self-trading, which means nothing else on a quote.
Every release passes that on, while a new field or a bit of `attempt` would have broken wallets of 0.5.0. `another_device_tells_a_short_mandate_from_a_named_quote` shows it.

**Cost.** The sequencers learn which quotes are mandates. One that 0.5.0 signed has no mark.
