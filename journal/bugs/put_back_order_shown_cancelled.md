# An order that another device put back stayed `cancelled` after it filled

A model found it by reading. A script showed it.

**How it showed.** The folder that placed it looked while its note was spent. `orders --all` then never showed the fill, and `history` had no `order` for it.

**Cause.** Of an order that had ended for its note, the wallet took only [a replacement](replaced_order_shown_cancelled.md) for news.

**Fix.** Any other ending is news too, and so are more fills.

**Test.** `tests/repro/put_back_order_shown_cancelled.py`.

**Cost.** None.

**Since the order table.** A replacement and its move are one command of the log, which takes both or neither. `tests/repro/put_back_order_shown_cancelled.py` has the phone sign the order anew by spending its proceeds.
