# A folder cannot name an order that it never saw open

A model found it on real processes, when the desk was wired in. **It is open.**

**How it shows.** Another device's order opens and ends between two commands of this folder. Its fills are in `history`, with a null `order`. Release 0.4.0
named it for as long as the exchange remembered it.

**Cause.** A first fill posts only 48 bits of its order's id, and the sequencers find an ended order only by its whole id.

**What was weighed.**

- The other 16 bits could follow from the 48. Ids would then collide too often: a daemon that has placed 100 million orders would have one in three million turned away.
- A list could include the trader's rows of the last minute. That covers little, and a busy trader has 300,000 of those.
- A later fill's salt has no room, as it holds the time.

**Test.** `tests/repro/unseen_order_unnamed.py`. Its check was part of `copied_folder_trades_again.py`, whose other checks must pass.
