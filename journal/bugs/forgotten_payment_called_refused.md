# The ledger's client called a paid transaction refused

**Found by.** A model, when loads funded over a million wallets at once. Eleven stopped with "this one is used; once that use is final, sign it again".

**Cause.** A replica remembers a million outcomes. `LedgerClient::commit` sent a forgotten transaction again, and took its `NonceUsed` for a refusal.

**Fix.** `commit` traces every `Unknown` and `NonceUsed`, as the wallet already did. It reports `NonceUsed` only once the transaction is displaced for good. Reading found four more faults of the kind.

- A trace searched for one sender in each request, so a million senders would have needed a million requests. It now searches for all at once.
- A replica could forget a transaction whose block was not final, which no archive has. It now forgets only final ones.
- A forgotten transaction got `TooLarge` if the limit had fallen since it was paid.
- The list of what reorganizations dropped kept 16 MiB, and a page of it was cut short without a word. A second folder that did not find its request there paid it anew, while anyone could still send the first.
  The list now keeps each until its nonce is final, and a page that cannot hold them all is an error.

**What was rejected for that list.** Refusing the oldest for good would have failed honest resends after a large reorganization. A mark for each account would have had wallets use up nonces with blanks first.
Neither would bound the ledger's memory, as [the free faucet](refusals_have_no_bound.md) fills that anyway.

**Tests.** `what_the_replicas_have_forgotten_is_reported_as_paid_and_only_its_rival_as_refused` with a memory of ten outcomes, `a_transaction_is_not_called_refused_while_its_rival_can_still_lose_the_nonce`,
`a_replica_that_has_forgotten_a_payment_never_says_that_it_was_too_large_or_is_unknown` and `a_dropped_payment_is_listed_however_much_was_dropped_after_it`.
