# An offer that named the zero nullifier was taken, and then called someone else's

**Found by.** A model that did not write the code.

**How it showed.** The taker paid, and a second `accept` said that someone else had taken the offer.

**Cause.** The taker's order names the offer's nullifier, and zero there means anyone. So the swap passed, while the wallet watched the wrong note.

**Fix.** `Purse::accept` refuses such an offer before it signs anything. Decoding still takes it, because a wallet may have one stored.

**Tests.** `zero_offer.py`.

**Cost.** None.
