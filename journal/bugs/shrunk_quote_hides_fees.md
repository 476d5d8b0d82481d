# The FEE that a shrinking quote frees is called missing

A model found it on real processes, in the candidate for 0.6.0.

**Promise broken.** W23 and A15 (a quote's spare room is `available`, and a new order can use it). The refusal is final, and names a false cause.

**How it showed.** A wallet with 600 FEE quoted 550 of them in FEE/USDC. One call shrank that quote to 10, and set another of 300. The second was refused with
"the wallet has too few fee tokens to pay for this", while 590 were available. It needs no fault and no concurrency. It passes in two calls, with ETH in place of FEE,
or if the first quote shrinks too little to be signed anew. A tighter `limit` on the first quote has the same effect. A random maker of FEE/USDC met it in 9 of 196 calls.

**Cause.** The shrunk quote is now signed anew. Its new row does not `rest` until the exchange has acknowledged a `Set`, so `funds_of` (`crates/desk/src/desk/accounting.rs`)
lists nothing as spare. `Desk::reclaim` (`desk/replacing.rs`) waits in that case for every other asset, but `fits` leaves FEE out, so it gives `Obstacle::Short(FEE)`, and `turn_away` fails the setting.

**Fix.** A call that lacks FEE also waits while a quote's new row is entering the book and holds more FEE than it needs.

**Cost.** Such a call may wait one round trip to the exchange before it is refused.

**Tests.** `shrunk_quote_hides_fees.py`, which release 0.5.0 passes, and `the_fee_tokens_that_a_shrinking_quote_frees_serve_another_of_the_same_call`.
