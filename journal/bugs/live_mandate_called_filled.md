# A mandate that could still trade was called filled

A model found it on real processes, in 0.5.0.

**How it showed.** Its bot had offered and sold 1 of 10 ETH. `orders` then left the mandate out, and it sold 9 more.

**Cause.** A quote that has traded its latest setting counts as filled, and the wallet applied that to mandates too.

**Fix.** A mandate whose setting is used up is `off_book`, with its signed terms.

**Test.** `tests/repro/live_mandate_called_filled.py`.

**Cost.** None is known, but a part is still open. A ticket does not say that it is a mandate's, so another device knows one only if it lasts for over 51 minutes.
