# Making two attempts under one request id conflict

Folders of one phrase share no files. They used to search for each other's payments, which cannot find one that is saved, delayed or dropped. So each named payment now goes through something that can happen only once.

## Withdrawals

A withdrawal has one leg, so it cannot spend a second note that stands for the id. A move can, and offers already did that. The note that this move makes is the only one that may pay.

Other commands can spend that note after an interruption. Refusing the request then would have been safe, but a rerun would have failed for no fault of its owner's. So the id has a series of empty notes, and
a folder passes to the next only with a signed receipt, or an exit, that shows where the last earmark went.

A rule in the sequencers would have saved the fee. It would also have needed a table that keeps every id for ever and survives a rebuild, which the nullifiers already do.

## Transfers and deposits

| Option | Why not |
|---|---|
| Search all accounts before paying | It misses a transaction on its way, and names unused fresh accounts to a replica |
| Begin each request with a transaction of the first account | That ties a fresh account to the first |
| Record the choice in a move | Transfers must work with no operator and no notes |
| A ledger rule about request ids | It needs a new form of transaction, and would not help on a cluster that has not been upgraded |

So the id determines a ledger account of its own, whose first nonce can be used only once. The pool is replicated and replaces no transaction, so the wallet need not wait for a block.

The register fixes the paying accounts, and not their nonces. Two folders can still sign for different nonces if a reorg drops an earlier transaction of that account while the first folder's payment is delayed on its
way. That case was found by reading, and is open. Closing it needs the nonce in the entry, and a new entry whenever a payment is signed again.

If a folder dies between fixing the shares of several accounts and saving their transactions, and the balances then change, the id stays `unknown`.

## Refusals

A bar takes the place that the payment would have needed. A withdrawal that cannot pay for its bar could use the register, as an offer does. But then every named withdrawal would have to read
its register, which would show a replica when it was made. It is reported as `failed` instead, after which the manual says to keep the id.
