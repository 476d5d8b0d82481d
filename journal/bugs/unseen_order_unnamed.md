# A folder cannot name an order that it never saw open

A model found it on real processes, when the desk was wired in.

**How it shows.** Another device's order opens and ends between two commands of this folder. Its fills are in `history`, with a null `order`. Release 0.4.0
named it for as long as the exchange remembered it.

**Cause.** A first fill posts only 48 bits of its order's id, and the sequencers find an ended order only by its whole id.

**What was weighed.**

- The other 16 bits could follow from the 48. Ids would then collide too often: a daemon that has placed 100 million orders would have one in three million turned away.
- A list could include the trader's rows of the last minute. That covers little, and a busy trader has 300,000 of those.
- A later fill's salt has no room, as it holds the time.

**Fix.** The first option, after all. An id now has only the 48 bits that a fill posts, and ends in four zero digits. So every folder names every fill, for ever and with no operator.

- The collisions were there already, and worse: two ids with the same 48 bits shared one list of fills. Now the later request is turned away with "use a new one". That is one in 280 million after a million orders.
  The request id is part of the request's tag, so a collision never passes for a repeat.
- A quote's id had a mark of its folder in its last 24 bits. That is now its ticket's request tag, which leaves 48 random bits where there were 40.
- Also dropped: an index by the 48 bits at the sequencers. It doubles what they store for an id, helps only while they remember it, and costs a restore one read for each order.

**Test.** `tests/repro/unseen_order_unnamed.py`. Its check was part of `copied_folder_trades_again.py`, whose other checks must pass.
In `crates/order-sim`, `a_folder_names_the_orders_of_fills_that_it_never_saw_open` adds a quote, and a log that has forgotten both.
