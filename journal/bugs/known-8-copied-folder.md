# A copied folder paid a request id again

A model found it by reading, and a script then showed it.

**How it showed.** A folder was copied, and the original paid 10 USDC under a request id. A rerun from the copy paid 10 more.

**Cause.** Request ids were known only to the folder that used them.

**Fix.** The payment itself carries the id, in a form that only the seed can read.

- A transaction's Ed25519 signature takes its randomness from the id. Before it signs, a wallet fetches those of its accounts' transactions that it did not send, with the new
  call `GetSent`, and signs each again to compare. It reads its nonces first, so two folders that race sign the same bytes or see each other. The same check comes before it signs
  again after a reorg.
- A withdrawal's salt has five bytes of the id's hash, masked. The wallet notes them for each withdrawal that it did not send.

What is found is followed like the folder's own transaction, or its own payment in doubt. So finality, reorgs, refunds and broken receipts need no new code. Other terms fail.

**Tests.** `tests/repro/copied_folder_pays_again.py`, and `copied_folder_withdraws_again.py` for each kind of payment, before and after finality, restored, and with no operator.

**Cost.** A folder keeps about 200 bytes for each payment of another folder's, and signs each such transaction again for each new id. A folder that is the only one keeps nothing.
With n foreign withdrawals, a new id is taken for a used one with a chance of n in 2^40.

[Orders and offers](copied_folder_orders_again.md) are found in other ways.

**Open.** A gateway can hide a withdrawal that is not final. A refusal is kept only by its own folder.

**What would not do.** The id could ride in the signature's nonce, where the key's holder can read it back without a search. That needs signing code of our own.
