# A `pay` or `accept` that a fast clock refused is paid by another folder

A model found it on real processes, in the candidate for 0.6.0. It breaks W3 and L9. The known row about gone invoices needs a rebuild, and this needs only one node's clock (R15).

**How it showed.** The leading sequencer's clock was two hours ahead for about a second. A `pay` and an `accept` with request ids were `refused` as expired. With the clock right again, a second folder repeated both ids, and paid 55 USDC.
The first folder still says `refused` for both, so an owner who settled the bill in another way has paid twice.

**Cause.** `OtherHalf::refuses_all` in `crates/wallet/src/wallet/taking.rs` counts `EXPIRED` as binding every folder, so `bar_taking` makes no bar and no rerun looks again. But `HalfTerms::has_expired` and `Refusal::Lapsed` go by one sequencer's wall clock, which can go back.
`bar_taking` skips the bar for `terms.has_expired` too.

**Fix.** Every such refusal is [entered on the ledger](rebuild_frees_refused_ids.md), whatever its cause.

**What is left.** That refusal spends no note, so a payment that another folder already had on its way can settle once the clock is right.

**Test.** `tests/repro/clock_jump_unbars_payment.py`.
