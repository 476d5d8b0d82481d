# A cut of the fee strands open invoices

A model found it.

**How it showed.** The operator cut the fee to under a quarter. An open invoice could then no longer be paid, although its payee still listed it as open.

**Open.** No fix has been tried.

**Test.** `fee_cut_strands_invoice.py`.
