# A market's rules kept wrong decimals if they were set just after `list-token`

A model found it on real processes, with no fault. The market then refused a price of 1999.99, and took an order worth 0.00002 USDC.

**Cause.** The exchange had not heard of the token yet, took it to have no decimals, and stored that in the rules for good.

**Fix.** Stored rules take their decimals anew whenever the settings are logged, which also mends those of earlier releases. Entries up to version 3 replay as they did.

**Test.** `rules_that_were_set_before_their_token_was_known_get_its_decimals` in `veil-exchange`.

**Cost.** None.
