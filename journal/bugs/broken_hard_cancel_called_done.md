# A rerun of `cancel --hard` is done although its move was given up

A model found it on real processes, in 0.6.0-dev. It breaks W29 and E5.

**How it showed.** A rebuild broke the receipt of a hard cancel's move. A rerun with its request id was `done` with `hard` true and that same receipt. The note is unspent, so by reading a dishonest operator can still fill the order.

**Cause, inferred.** The desk repeats the saved outcome of the call (`crates/desk/src/desk/calls.rs`), and does not check that its moves stand. `revoke` got that check in `forget_broken_moves`.

**Fix.** If a note that the call spent has come back, the repeat drops the saved outcome and spends it again. It ends no later order.

**Test.** `tests/repro/broken_hard_cancel_called_done.py`.
