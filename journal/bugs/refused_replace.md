# A refused `replace` ended the old order

Found by a model, testing the released code on real processes.

**How it showed.** A bid that moved onto an ask, off the tick or in a halt was refused, and no order was left.

**Cause.** The engine ended the old order before the new one met the book, and the wallet spent the old note without checking the market's rules.

**Fix.** The engine rejects a replacement that would be turned away on arrival. The wallet checks the rules before any move, and the other side of the book before a move that ends the old order.

**Tests.** `tests/repro/refused_replace.py` and `a_replacement_that_would_be_turned_away_leaves_the_old_order_except_in_an_old_log`.

**Cost.** One more question to the exchange. Old log entries keep the old rule.

**Left.** A replacement that needs the old order's funds and more must spend its note first. If the book or the rules change in that moment, both orders are gone, and the answer says so.

**On the new order path** the script found it again: the log replaced the row before the book had looked at the new order. The book now declines such a replacement as `TurnedAway`.
`a_replacement_that_would_end_on_arrival_leaves_the_old_order` in `veil-book` takes the place of the old engine's test.
