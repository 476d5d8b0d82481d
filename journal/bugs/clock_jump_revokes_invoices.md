# A jump of one clock makes `invoice` revoke open invoices

A model found it on real processes, in the candidate for 0.6.0. It breaks Y5 (an invoice lasts as long as `--expires` says), R15 (a jump of one node's clock needs no operator) and L9.

**How it showed.** A shop had 63 open invoices of an hour. The leading sequencer's clock was two hours ahead for about a second, during which the shop issued one more.
That command was `done`, with 15 moves and no warning. With the clock right again, the payers of 15 invoices were refused for good as `already_taken`: "someone else has paid the invoice, or its payee has ended it".
It takes over three quarters of the keys in use, and each further `invoice` during the jump can revoke up to 16 more.

**Cause.** `retire_expired` in `crates/wallet/src/wallet/invoice_keys.rs` takes `HalfTerms::has_expired` and `outlived` for proof of expiry. Both go by `View::now`, which is one sequencer's wall clock.
The move cannot be undone, although the invoice's last block is far off. `revoke_after_clock_jump.py` is the like bug for offers.

**Fix.** An invoice is revoked only past its last block, or if the wallet's clock agrees with the operator's, as for offers. A wallet whose clock is behind therefore revokes later.

**Test.** `tests/repro/clock_jump_revokes_invoices.py`.
