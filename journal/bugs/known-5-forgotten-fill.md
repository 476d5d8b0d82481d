# A fill that the exchange has forgotten never reaches the record

A model found it by reading.

**How it showed.** Another device traded while the daemon was down, the exchange forgot the order, and `/fills` was `up_to_date` without the fill.

**Cause.** The record took only fills that an exchange, a tracked order or one of a name's last two quotes claimed.

**Fix.** The salt of every order's leg is marked, so the wallet knows which of its trades are fills. One that no exchange claims within 2 s, while all of them answer and none has a fill under way, is recorded from the wallet's own notes. `up_to_date` waits for that, and for the operator's word after a gap.

**Tests.** `tests/repro/forgotten_fill_missed.py`.

**Cost.** Such a fill has no `order`, and its market is named as the record last named it. A daemon's start reads the history once, a file at a time.

**Left.** Trades that an earlier release had already scanned carry no mark in the history. Only a restored directory finds those.

**Since the order table.** An exchange keeps nothing on disk, and the sequencers' log holds every order and cancel. `tests/repro/forgotten_fill_missed.py` only restarts the exchange.
