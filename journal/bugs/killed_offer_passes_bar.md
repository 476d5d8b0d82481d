# A refused `offer` becomes `done` in the same folder

A model found it on real processes, in the candidate for 0.6.0. It breaks W5 (a folder repeats its `refused` for ever) and W3.

**How it showed.** A laptop's `offer --request-id deal-7` was killed after it had saved its move. A phone, whose FEE was all in another offer, repeated the id and was `refused`. The laptop then ran `balance`.
A rerun on the phone was `done` and wrote the offer, and a taker got 80 USDC with it.

**Cause, by reading.** With no free FEE the phone bars the id in the register, which does not conflict with the laptop's saved split. `bar_offer` in `crates/wallet/src/wallet/offered_elsewhere.rs` and `offer` in `offers.rs`
both look at the split before the register. They take it for an offer that another folder has made, although that folder would find the bar and never sign one.

**Fix.** A folder reads the register once the split exists, and signs no offer if that has a bar. One that finds both spends the split's note before it says `refused`, in case an offer was signed first. If that was taken, the request is `done`.

**Cost.** An offer with a request id reads its register twice. Such a refusal takes a move.

**Test.** `tests/repro/killed_offer_passes_bar.py`.
