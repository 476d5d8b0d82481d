# The ledger keeps refused transactions with no bound

**Found by.** A model, by reading the fix for [known 18](known-18-refused-transaction.md).

**How it would show.** A stranger sends calls that are refused, and never uses their nonces. Each adds about 100 bytes to every replica's memory and snapshots.

**Why it stays open.** A transaction has no expiry, so a ledger that forgets a refusal cannot tell those bytes from new ones. Each way to bound the table was worked out, and is worse.

| Bound | What it would do |
|---|---|
| Forget the oldest | A flood would let a refused payment be made |
| Answer `Busy` when it is full | After one flood, no call would ever be refused again, and its sender would wait for ever |
| Keep a filter of fixed size | A flood would fill it, and then every call would be refused |
| Raise the [floor under nonces](../nonce-floor.md) when it is full | A flood, which is free, would end everyone's waiting transactions in every block |
| Limit each account | Accounts are free |
| Give transactions an expiry | Every client must change, and a refusal is untrue until that has passed |

None would bound the ledger's memory either. A call to the faucet passes the same pool at the same rate, and leaves an account that is larger and never goes.

**Tests.** `t6_the_refusals_that_are_kept_do_not_grow_with_those_that_are_made` is expected to fail.
