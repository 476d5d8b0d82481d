# A restart invented a fill of a cancelled quote

Found by a model, testing the released code on real processes.

**How it showed.** The wallet accepted an offer with a cancelled quote's note, and the next daemon recorded that as the quote's fill.

**Cause.** The successor of a last link was not saved, so any trade of its note passed.

**Fix.** It is saved, and every link is checked by its successor.

**Tests.** `tests/repro/offer_as_fill.py`.

**Cost.** For a quote that an earlier release signed, a fill of the last link is found only while the exchange remembers it.
