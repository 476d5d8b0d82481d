# An offer is done, and its file keeps one that nobody can take

A model found it on real processes, in 0.6.0-dev. It breaks W3 and W10.

**How it showed.** A rebuild gave up an offer's move, and a second folder made that request again. The first folder's rerun was `done`, with no warning in its JSON, but `--out` still held the old offer. A taker paid for a move, and was refused as `invalid_file`. The JSON's `file` differed from the one on disk.

**Cause, traced by reading.** `Wallet::is_open` in `crates/wallet/src/wallet/offers.rs` calls an offer open if its note is unspent, even if that note does not exist. So `Offer::run` in `crates/cli/src/wallet/swaps.rs` does not write the file, and says so only in its text.

**Fix.** If the file holds the offer that this request id saved, and the rerun has made one on another note, it replaces the file.

**Test.** `tests/repro/done_offer_keeps_dead_file.py`.
