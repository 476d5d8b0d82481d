# Two invoices can share a key

A model found it. [The design](../payments.md#keys-that-two-invoices-share) says which fixes were weighed.

**How it showed.** Two folders of one phrase had open invoices under one key, so only one could be paid. An expired invoice also named the note of a later one.

**Cause, known from the design.** A phrase has 64 keys for invoices at a time. Its folders could not know which the others had used, and an expired invoice's key was used again.

**Fix.** A folder claims each key in the order table, and no key is used twice. When unused keys run low, `invoice` spends expired ones in moves, which brings new keys.

**Cost.** An invoice takes two or more requests to the sequencers' leader, and fails while the table has no room for a mark. The operator sees when one is issued.
A payee with many unpaid invoices pays a fee for each. One whose keys are all used is refused until such a move is final, or until it has FEE to spare.

**Two claims in one entry.** A folder knew that it had won if the key's id and its invoice's id were barred at one time, and all of an entry has one time. So two folders could both win.
From format level 3 on, the table bars nothing for a claim whose key is taken. A wallet alone could have found a tie only by chance, with a mark for each few bits of its invoice's id.

**What is left.** Release 0.5.0 claims nothing, and a rebuild can lose claims. No funds are lost and no answer is false: the second payer is told that the invoice is gone and pays nothing, and the payee's history names the invoice that was paid.

**Tried and dropped: a claim on the ledger.** With [this patch](invoice_keys_shared.patch), an invoice also uses up the first nonce of an account that follows from its key. A model had one folder issue 32 invoices, rebuilt the sequencers, and had a second issue 16. It ran each design once.

| Claims | Keys that two invoices shared | Transactions on the ledger meanwhile |
|---|---|---|
| In the order table | 6 | 2 |
| On the ledger too | 0 | 50 |

So it works, but every invoice then shows on the ledger, with its time. The shop's replica knows its address and account, and could count its sales. Every replica also keeps an account for each invoice for good.
That is a leak and a growth for every payee at all times, against a refusal for a payee with two folders just after a rebuild. It is worse than the bug.

Two more ideas were rejected on paper. Spending all old keys after a rebuild ends the very invoices that it should protect, and a payee with no FEE could never issue a first one.
A new series of keys for each era would end the bug with no leak. But a restore without the operator would need the ledger to list the eras, and each power cut would add 64 keys to what every wallet asks about, for good.

**Why a payee with no FEE runs out.** A restored wallet has only its phrase and the ledger, and an unpaid invoice leaves no trace there. So the keys that it must watch cannot depend on how many invoices were issued, and only a spend adds any.
The choices left are to use a key again, which was this bug, or to refuse. Keys that change with the height would end the refusal after a wait, but every restore would then search for 64 keys in each period of the chain's life.
That changes what every wallet scans for, and was not built.

**Test.** `tests/repro/invoice_keys_shared.py`. It used to ask a phrase with no funds for more than 64 keys, which no design that a restore can follow gives. Its payee now has FEE, and it checks every pair of invoices.
`poor_payee_lacks_keys.py` checks the refusal of a payee with no funds, and that FEE ends it.
