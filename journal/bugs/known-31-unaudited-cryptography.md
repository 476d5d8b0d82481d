# The cryptography has had no outside audit

**Found by.** A model, by reading.

**Why it stays open.** An outside audit is by someone outside, so no change to the code can supply one, and no test can show its lack.

**What stands in for it.** A separate Python program computes the vectors, cheating provers are tested against each circuit, and a test computes the security level from the parameters.
The ledger never pays out more than was deposited, and the auditor finds a nullifier that settles twice, even if the proofs are broken.

**What was weighed.** More queries would restore 100 bits under the earlier theorem too, where the level is about 96. That is a new version of every circuit, for four bits that no known attack comes near, and a new circuit is itself unaudited.
The view key with one note's key gives every key, but no command prints or sends either.

The README's limits and the top of the security page say not to trust it with real money.
