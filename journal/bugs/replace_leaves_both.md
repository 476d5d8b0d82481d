# `replace` from a second device left both orders

Found by a model, testing the released code on real processes.

**How it showed.** `replace` was done while takers filled the old order, and 1 ETH then sold twice.

**Cause.** The exchange's listing was older than the wallet's notes, so the wallet took the order's note for spent, and sent a plain new order.

**Fix.** A replacement always names the old order, unless its own move has spent that order's note. So the exchange does both or neither. A report's note is also followed through the fills that the wallet has already seen, so that the order's present note is not taken for free.

**Tests.** `tests/repro/replace_leaves_both.py`.

**Cost.** A `replace` that races a fill is refused, and has to be run again.
