# Deposits and withdrawals are public, and a small crowd hides little

**Found by.** A model, by reading. It follows from the design.

| Leak | Why it cannot be closed here |
|---|---|
| A deposit's or withdrawal's account and amount | The base ledger's balances are public, so their changes are. Withdrawals pay fresh accounts, which is all that can be hidden |
| A quiet market's price | If one action settles as the one shown price goes, the guess is right. Only fake trades at a steady rate would hide it, and each costs a fee and a share of a proof |
| A size, to whoever trades against it | A taker must learn how much it got |
| A leg with an Ed25519 key | The ledger must check that signature itself. Each such note shows once, and its successor has the new kind of key |
| Two replicas that compare a wallet's requests | The private search splits a question between two. One that needs no such trust reads the whole chain, which `veil audit` or an export does |

[Security](../../docs/security.md#what-is-not-protected) lists them for users. The searches for leaks in the fault harness check that nothing else is posted or logged.

**Tests.** `a_block_hides_the_amount_of_a_deposit` is expected to fail.
