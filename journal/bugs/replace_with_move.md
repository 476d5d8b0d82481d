# A `replace` that needed the old note could lose both orders

A model found it by reading.

**How it showed.** The old note was spent, the book changed, and the new order was refused. A cancel by id after the move did not stop the new order, and another device's `replace` was always refused while takers filled quickly.

**Cause.** The old order ended with its note, or changed under the wallet, before the exchange had taken the new one.

**Fix.** The wallet pauses the old order when it needs its note, or when a first try is overtaken. A paused order takes no fills, and stays open though its note is spent. So every cancel, timer and deadline still binds it, and the swap is one step as ever. If that is refused, the wallet resumes the old order, or renews it on the new note. A replacement also gets all the fills that the old order had left, where half would do before.

**Tests.** `tests/repro/replace_with_move.py` and `replace_under_takers.py`, and `tests/pauses.rs` in the exchange.

**Cost.** Two new requests. An order whose wallet dies in a pause does not trade for 30 s. Keeping all those fills can take one more move, and a `replace` that cannot set their fees aside is refused.

**Left.** If the wallet dies after the move, the old order ends with its pause, and [its rerun](replace_rerun_after_cancel.md) places the new one.
A post-only order that the market crosses during its pause ends when it resumes.

**Not done.** Resuming as the maker would avoid that, but would let anyone end others' post-only orders for free.

**On the new order path** the move and the replacement are one step, and nothing pauses. A model found another way to lose both orders by reading: a quote that moved onto the
unconfirmed replacement outranked it. The quote now gives way, as `a_quote_that_moves_onto_an_unconfirmed_order_gives_way_if_that_opens` in `veil-book` checks.
