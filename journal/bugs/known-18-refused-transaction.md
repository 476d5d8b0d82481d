# A refused ledger transaction could take effect later

**Found by.** A model, by reading.

**How it showed.** A transfer was refused for want of funds. Once the funds came, a late copy of it was paid, though its sender had been told that it failed.

**Cause.** A refusal uses no nonce, and the ledger kept no record of one that a block would consult. The wallet filled the nonce with a blank, and other clients did not.

**Fix.** Rule T6. Under the fourth rules the replicas keep each refused transaction's hash and answer, through reorgs and in snapshots, until its nonce is final.
The hash covers the signature, so a sender can still try again on purpose.

`Busy`, `NonceAhead` and `NonceUsed` judge only the moment, and clients resend after them. They are left out, and `Trace` says when such a transaction is dead.

**Tests.** The tests in `crates/ledger/src/ledger/tests.rs`.

**Cost.** About 100 bytes of state for each refusal whose nonce stays open, with [no bound](refusals_have_no_bound.md). A client that signs without randomness must use the nonce for another call before it retries.

**Rejected.** An expiry leaves the refusal untrue until it passes, and changes every client's format. Putting refused calls in blocks would publish refused exits' notes.
