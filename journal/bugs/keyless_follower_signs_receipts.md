# A follower without the receipt key signs with an old one

A model found it on real processes, in 0.5.0.

**How it showed.** A hung follower missed `rotate-key receipt`. A wallet that reached it through a gateway rejected its receipt, and showed 100 USDC of 90 with a warning.

**Cause, traced by reading.** The signer falls back on the key of genesis, and the follower stays ready.

**Fix.** The signer has no fallback, so nothing is signed with another key than the charter names. That covers receipts, endorsements, attestations, listings and the table's answers.
A follower that cannot sign a look-up passes it to the other sequencers, as the gateway may reach no other. Anything else fails as unavailable, or is answered as unknown.

**Cost.** Sequencers may now ask each other about notes, which tells them nothing new.

**Test.** `tests/repro/keyless_follower_signs_receipts.py`.
