# A quote filled at its limit

A model found this on real processes. A quote at 100 with a limit of 80 sold one indivisible token for 80.

**Cause.** Amounts were rounded within the two signed limits, and a quote's limit can be far from its price.

**Fix.** If rounding would cost a quote a whole unit, or over one part in 10,000, the amounts are worked out again with its stated price as its limit.

**Test.** `quote_fills_at_its_limit.py` and `rounding_never_moves_a_quotes_fill_towards_its_limit`.

**Cost.** A taker may be left with a rest that the quote's limit would have absorbed.
