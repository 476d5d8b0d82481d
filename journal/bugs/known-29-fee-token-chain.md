# A chain of orders that buys the fee token cannot be run down

**Found by.** A model, by reading rule L7.

**How it showed.** It was only reasoned: the ceiling is checked before the fee, so each fee would reopen room under it.

**Cause.** That holds for links with equal terms. An exchange's links each lower the ceiling by the greatest fee, so the room never reopens.

**Fix.** None was needed.

**Tests.** `no_link_of_a_purchase_of_the_fee_token_fills_past_its_size` tries every series of four fills.

**Cost.** None.
