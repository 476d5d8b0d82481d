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

The first entry fixes each part's account, nonce and funds. It once held only a hash of the accounts, in its signature. Two folders could then sign for different nonces, and a folder whose balances had
changed could not learn the shares. So the amounts of the faucet call now carry the encrypted decision.

A folder signs for a part's nonce even if something else has taken it, as a reorg can free it. Only when that other use is final does an entry renew the part or give it up. Those two compete for the register's next nonce, so
no folder can report a refusal while another pays.

## Refusals

A bar takes the place that the payment would have needed. A withdrawal that cannot pay for its bar could use the register, as an offer does. But then every named withdrawal would have to read
its register, which would show a replica when it was made. It is reported as `failed` instead, after which the manual says to keep the id.
