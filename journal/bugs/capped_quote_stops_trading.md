# A quote with a low limit stops trading, and its ask is still shown

A model found it on real processes, in an unreleased change. Release 0.7.0 does not have it.

**How it showed.** An ask of 5 GOLD at 3 DAI, of 18 decimals, had a limit of 1. It sold 3.33, and its price was shown until a taker got nothing. It never came back.

**Cause.** An exchange sells no more than [the room of a sale](../unjudged-fills.md) is worth, and that follows from the limit. The book kept to this only when it matched, and the desk did not know of it.

**Fix.** The book cuts a remainder to that room wherever it asks whether an order can still trade. The desk signs a sale again once its row has had proceeds and lacks the room for the rest, as it does when steps run low.

**Cost.** Such a quote may be signed again after each fill, with a move if its note lacks room.

**What remains.** One taker gets no more than a row's room, and the rest comes back a round trip later. While its wallet is closed, the quote stays off the book.

**What failed.** The first test passed without the fix. Its seller had so many tokens that the quote was signed at twice its amount.

**Tests.** `capped_quote_stops_trading.py`, `a_quote_far_above_its_limit_sells_its_whole_amount` in the order simulator, and `a_quote_whose_note_may_have_no_more_room_is_not_shown` in the book.
