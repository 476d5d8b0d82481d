# A barred `pay` or `accept` is `done` in another folder

A model found it on real processes, in the candidate for 0.6.0. It needs no fault. It breaks `docs/outcomes.md` ("a refused ... `pay`, `accept` ... is refused in every folder of the phrase"), and W3.

**How it showed.** `pay --request-id pay-1` was refused for too few funds, and barred. After a deposit, `pay-2` paid the invoice, as the manual asks. A restored folder then repeated `pay-1`, and was `done` with the receipt of `pay-2`.
The first folder still said `refused`. No funds move twice, but a program that replays its ids books one payment under both. `accept` does the same. Y3 can be read as allowing it.

**Cause.** `try_to_take` in `crates/wallet/src/wallet/taking.rs` returns what `taken_before` finds before it calls `require_unbarred`. `bar_taking` has the same order for a fresh refusal.

**Fix.** A refusal is [entered on the ledger](rebuild_frees_refused_ids.md) once its bar is finished. A folder that finds both is refused before it looks for a payment, which only another id can have made. That costs one look-up.

**Test.** `tests/repro/barred_pay_called_done.py`.
