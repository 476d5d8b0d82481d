# An operator could hold a quoting wallet's exit for three exit delays

**Found by.** A model, by reading. A second round of an exit was seen on real processes.

**Cause.** A maker signs too many quotes to record, so the wallet did not know which keys they could lead to, and could not revoke those ahead.

**Fix.** All quotes on one note lead to the same keys, and the wallet records that once. [Bounded exits](../bounded-exits.md#quotes) has the options.

**Tests.** `the_ladder_of_an_earlier_releases_quotes_climbs_with_their_fills`, and on real processes `one_round_is_enough_for_a_maker_whose_quotes_were_filled_unseen`.

**Cost.** None under the third rules. The phrase alone, and orders of 0.2.0, keep the longer bound that the manual gives.
