# A taker pays a move for an offer that only the clock has ended

CI found it once, in `offers_end_cleanly_and_two_devices_share_one_phrase`. A model then got the same result from 7a32b546, by accepting at that moment on purpose.

**Cause.** An offer ends by the operator's clock and by a height. The maker's list goes by whichever comes first, but the time is sealed, so a taker sees only the height.
Between the two, the taker's swap is sent and refused, and the wallet [proves that refusal with a move](../true-refusals.md). The gap is about a block long, or as long as the ledger stands still.

**The test.** It waited for the maker's list, and then asked that the refusal be free. That held only if the next block came before the taker. It now also waits for the height in the file, and asserts all that it did.

**A wrong guess.** The failure came just after wallets began to put reads to a vote, and looked like new fees. It was one move, which that release makes too.

**The fix that was put off.** The offer's file could state the time, so that a taker refuses before signing. A false time would only cost the maker a trade. The saved request and its outcome would have to carry the time too,
so that a repeat gives the same file, and that needs a migration of the wallet's state.

**Fixed since.** Under the fifth rules an offer states its time, and the taker compares that with the operator's clock before it signs. No migration was needed: a stored offer's addition starts with an id that no chain has, so older offers keep their bytes.
The test no longer waits for the height, and `an_offer_that_the_clock_has_ended_costs_its_taker_nothing` stalls the ledger, so that only the clock can have ended it.
