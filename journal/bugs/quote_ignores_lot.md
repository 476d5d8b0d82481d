# Quotes ignore the lot

A model found it on real processes, in 0.5.0.

**How it showed.** With a lot of 0.1 ETH, quotes for 0.55555 and 0.025 ETH stood and traded.

**Cause, inferred.** The book checks the lot of the signed size, but not of a setting's amount.

**Fix.** The desk and `quote` hold each setting to the operator's rules. The book checks the lot too, for a first row that has not traded.

**Cost.** A wallet hears of new rules within about 2 s, and judges settings by the old ones until then.

**What is left.** A `Set` has only a total, and fills can have any size. So the book cannot check the amount of a quote that has traded or been signed anew, and a client with its own code can ignore the lot there.
An amount in each `Set` would not help, because the book must take any amount that could be what fills have left. Nor would it bind such a client, as the lot does not apply to an order that names its market the other way round.

**Test.** `tests/repro/quote_ignores_lot.py`.
