# Two invoices can share a key

A model found it. Open, and no fix has been tried. [The design](../payments.md#keys-that-two-invoices-share) says which were weighed.

**How it showed.** Two folders of one phrase had open invoices under one key, so only one could be paid. An expired invoice also named the note of a later one.

**Cause, known from the design.** A phrase has 64 keys for invoices at a time. Its folders cannot know which the others have used, and an expired invoice's key is used again.

**Test.** `tests/repro/invoice_keys_shared.py`, which is expected to fail.
