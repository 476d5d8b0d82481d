# Two invoices can share a key

A model found it. [The design](../payments.md#keys-that-two-invoices-share) says which fixes were weighed.

**How it showed.** Two folders of one phrase had open invoices under one key, so only one could be paid. An expired invoice also named the note of a later one.

**Cause, known from the design.** A phrase has 64 keys for invoices at a time. Its folders could not know which the others had used, and an expired invoice's key was used again.

**Fix.** A folder claims each key in the order table, and no key is used twice. When unused keys run low, `invoice` spends expired ones in moves, which brings new keys.

**Cost.** An invoice takes two or more requests to the sequencers' leader, and fails while the table has no room for a mark. The operator sees when one is issued.
A payee with many unpaid invoices pays a fee for each. One whose keys are all used is refused until such a move is final, or until it has FEE to spare.

**What is left.** Release 0.5.0 claims nothing, and a rebuild can lose claims. Two folders also both get a key if they draw the same one and their claims fall into one entry of the log.

**Why a payee with no FEE runs out.** A restored wallet has only its phrase and the ledger, and an unpaid invoice leaves no trace there. So the keys that it must watch cannot depend on how many invoices were issued, and only a spend adds any.
The choices left are to use a key again, which was this bug, or to refuse. Keys that change with the height would end the refusal after a wait, but every restore would then search for 64 keys in each period of the chain's life.
That changes what every wallet scans for, and was not built.

**Test.** `tests/repro/invoice_keys_shared.py`. It used to ask a phrase with no funds for more than 64 keys, which no design that a restore can follow gives. Its payee now has FEE, and it checks every pair of invoices.
`poor_payee_lacks_keys.py` checks the refusal of a payee with no funds, and that FEE ends it.
