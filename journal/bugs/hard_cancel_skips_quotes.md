# A hard cancel of all skipped the quotes

Found by a model, testing the released code on real processes.

**How it showed.** `POST /cancel` with `all` and `hard` made no move, and the quote filled on a restored exchange.

**Cause.** Quotes were left out of the list whose notes the wallet spends.

**Fix.** They stay in it when `hard` is set.

**Tests.** `tests/repro/hard_cancel_skips_quotes.py`.

**Cost.** One fee for each quote.
