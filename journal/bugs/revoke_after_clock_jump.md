# `revoke` passed over an offer that could still be taken

A model that did not write the code found it.

**How it showed.** A sequencer's clock was two hours ahead during a `balance`. The wallet forgot its offer, `revoke` said done, and the offer was then taken.

**Cause.** One unsigned reading of a clock removed the offer for good.

**Fix.** An offer is kept until its note is spent or its last block has passed, and `revoke` spends every kept one. It is left out of `balance` only while the operator's clock and the wallet's are both past its end.

**Tests.** `tests/repro/revoke_after_clock_jump.py`.

**Cost.** `revoke` pays a fee for an offer that only the clock has ended.
