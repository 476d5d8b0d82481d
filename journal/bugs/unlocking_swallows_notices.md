# What the wallet found while unlocking was never shown

A model found this in 0.7.0. An owner who came back after a receipt had been broken was never told of the challenge.

**Cause.** The wallet says that once, as it opens, and no feed existed yet.

**Fix.** The browser's module keeps up to 64 notices for its first feed.

**Test.** `tests/repro/unlocking_swallows_notices.py`.
