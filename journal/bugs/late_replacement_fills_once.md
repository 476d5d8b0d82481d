# A late replacement from another device gets one fill

A model found it by reading. A script showed it.

**How it shows.** A device that did not sign an order dies in its `replace`, after the move. If it is run again after the 30 s pause, the new order ends with its first fill.

**Cause.** Only the signer and the exchange know how many fills an order has left, and the exchange forgets that when the order ends. The wallet takes one, as more could exceed `--fills`.

**Open.** The command now warns. `tests/repro/late_replacement_fills_once.py` is expected to fail.

**What would not do.** The note that the moves made can hold more fees than the old order had fills. Saving the count, in the wallet's state or with the exchange's ended orders, changes a stored format.

**Since the order table.** A replacement and its move are one command of the log, which takes both or neither. `tests/repro/late_replacement_fills_once.py` kills `replace` while that is on its way, and is no longer expected to fail.
