# A match that was refused twice as a resend ended a resting order

A model found it by reading. A test of the engine showed it.

**Cause.** The sequencer bars a refused resend for good. The exchange knew one other action for the same two links, with the legs swapped, and then gave up.

**Fix.** After each second bar the match is half as large, and the rest trades on the next links. The eighth bar ends the taker, as only a lying gateway gets that far.

**Tests.** `two_orders_whose_match_is_barred_again_and_again_still_trade_in_full`. `entries_up_to_version_3_end_a_taker_at_its_second_bar` shows that old logs replay as they did.

**Cost.** Both orders use one more link, and pay for one more fill.
