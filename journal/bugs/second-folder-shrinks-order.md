# A second folder shrank an order that had been signed again

A model that had not written the new order path found this on real processes, before that path was released.

**Trigger.** An order to sell 50 fills 20, and its proceeds are withdrawn, so the desk replaces its row by one for 30. Another 5 fill. A folder that was
away then showed 25 of 30 filled. If it spent the proceeds, it signed the order again for the 5 that it thought were left, or cancelled it.

**Cause.** The desk worked out the whole size once, when it first saw the row, from the earlier fills that it had checked by then. A folder that was away lists the rows first, and had checked none.

**Fix.** It works the size out again once it has caught up, which is before it may replace the row. Putting the whole size in the ticket was dropped, since that would show it to the exchange and change the wire.

**Test.** `a_folder_that_was_away_while_an_order_was_signed_again_keeps_its_whole_size` in `crates/order-sim`. The random seeds had not found it.

The same trial found that a fill-or-kill order over 70 makers ended unmatched, as it held only 64 fees. It now holds those of the 256 fills that one match can have, if half of the wallet's FEE covers them.
