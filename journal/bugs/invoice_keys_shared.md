# Two invoices can share a key

A model found it. Open, and no fix has been tried. [The design](../payments.md#keys-that-two-invoices-share) says which were weighed.

**How it showed.** Two folders of one phrase had open invoices under one key, so only one could be paid. An expired invoice also named the note of a later one.

**Cause, known from the design.** A phrase has 64 keys for invoices at a time. Its folders cannot know which the others have used, and an expired invoice's key is used again.

**Why the wallet alone cannot fix it.** A restore finds payments by looking up a finite set of keys, which follows from the phrase and the ledger. Issuing an invoice changes neither, so with enough unpaid invoices two must share a key, or one must be refused. Folders can refuse only if something records the keys that are taken, and no node has such a table.

**Test.** `tests/repro/invoice_keys_shared.py`, which is expected to fail.
