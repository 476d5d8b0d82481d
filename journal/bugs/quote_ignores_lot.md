# Quotes ignore the lot

A model found it on real processes, in 0.5.0.

**How it showed.** With a lot of 0.1 ETH, quotes for 0.55555 and 0.025 ETH stood and traded.

**Cause, inferred.** The book checks the lot of the signed size, but not of a setting's amount.

**Fix.** The desk and `quote` hold each setting to the operator's rules. The book checks the lot too, for a first row that has not traded.

**Cost.** A wallet hears of new rules within about 2 s, and judges settings by the old ones until then.

**A second fix.** We had argued that the book cannot check a quote that has traded, as a `Set` has only a total and fills can have any size. That was too strong. The book now keeps the greatest common divisor of a row's fills. Whichever of them the owner had seen, an honest total is a multiple of what that divisor shares with the lot. So while the fills are whole lots, the total must be too. The signed size and the total that already stands are spared, as before. No message changes.

**What remains.** A row that replaces another is not checked, nor is a setting that comes while a fill is in flight. After a fill of an odd size, or for a leader that knows the row only from an image, the check is weaker or void.

**What was tried for the rest.** A review proposed that each `Set` name the filled amount from which it counts. That needs a new message, and the exchange must go on taking the old one from wallets of 0.5.0 at every format level. So a client with its own code could just send the old one.
We also tried to carry the divisor over to the next row. But an honest desk signs that row for sizes off the lot, and cuts its total to that size. A client could do the same, so the book would have to know the amounts of the desk's calls. Any trader can also leave an odd amount on the book by trading against it the other way round.

**Decision.** What remains is neither a loss nor a wrong answer, since the quote trades just what its owner stated. The manual now says what the lot binds, and the issue is listed as a rule that a client can evade.

**Tests.** `tests/repro/quote_ignores_lot.py` and `a_quote_that_has_traded_takes_only_whole_lots_on_top_of_its_fills`.
