# An expired mandate heard a later order's fills

A model found this on real processes. A request id was used again after its mandate had expired, and the old file heard the new order's fill.

**Cause.** The exchange checked the expiry for what a delegate sends, but not for what it hears.

**Fix.** It checks the expiry for each message to a delegate, which also covers a stream that signed in earlier.

**Test.** `expired_mandate_hears_fills.py`.

**Cost.** None is known.

**Not chosen.** Refusing the sign-in would end the whole stream, with the bot's other mandates on it.
