# `quote` showed a price for a suspended mandate

A model found it on real processes, in 0.5.0.

**How it showed.** After the only sequencer had restarted, `quote` confirmed prices that were not on the book.

**Cause.** The book accepted a `Set` for a suspended row.

**Fix.** It answers that it has no such open quote. The delegate keeps trying, so the price stands again once orders are resumed.

**Test.** `tests/repro/suspended_mandate_called_open.py`.

**Cost.** The reason does not name the suspension, as that would need a new message. After orders are resumed, the price may take a second to return.
