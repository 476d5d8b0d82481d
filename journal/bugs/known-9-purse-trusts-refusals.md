# `Purse` took a gateway's refusal on trust

A model found it by reading.

**How it showed.** After `refuse`, the purse signed the same payment again, perhaps from another note. A gateway that had passed the first on could settle both.

**Cause.** Refusals are not signed. The commands spend the note before they report one, and the library did not.

**Fix.** After `refuse`, a purse signs no payment, offer or order note until a receipt has spent one of the refused action's notes. `void_refused` signs the moves for that.
`take_back` is for an action that was never sent. `veil load` uses that throughout, as it holds every refusal against the ledger afterwards.

**Tests.** `funds_are_not_free_again_on_a_gateways_word_that_their_payment_was_refused`.

**Cost.** A fee for each refusal, and an upgrade step. A purse whose refused action did go through stays in doubt, and must be recovered anew.

**What would not do.** Holding back only the refused note, as the retry would take another.
