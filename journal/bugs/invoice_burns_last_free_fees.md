# `invoice` spends the last free FEE

A model found it on real processes, in the candidate for 0.6.0. It needs no fault. It breaks "It always leaves you the FEE for four actions" in `docs/payments.md`.

**How it showed.** A shop had 0.994 FEE in an offer, and 0.0048 available. Its invoices revoked expired ones until nothing was available. With no offer, 0.0032 was left.

**Cause.** `retire_expired` in `crates/wallet/src/wallet/invoice_keys.rs` counts `totals(view.notes())`, which includes FEE that is in offers, in orders or exiting.

**Fix.** It counts only the FEE that is free or available. That costs nothing.

**Test.** `tests/repro/invoice_burns_last_free_fees.py`.
