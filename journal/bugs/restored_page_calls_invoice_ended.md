# After a restore, an open invoice was called ended

A model found this in 0.7.0. The page said that an invoice was no longer open, and it was then paid.

**Cause.** The balance lists only the invoices of its own folder.

**Fix.** An invoice that is not listed is called ended only once `/invoice/read` says that it cannot be paid. That costs a call for each reading of the balance while such an invoice is shown.

**Test.** `tests/repro/restored_page_calls_invoice_ended.py`.
