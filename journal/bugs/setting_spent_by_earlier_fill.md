# A setting is done and never reaches the book

A model found it on real processes, in 0.7.0.

**How it showed.** A taker bought a distant maker's quote, and the maker then set it again. The setting was `done`, and the book had no ask.

**Cause.** The earlier fill used the row up, so the exchange answers the `Set` with no count of fills. The desk then counts that fill as the new setting's own.

**Fix.** None yet. The desk cannot take `NoSuchQuote` for a `Set` that never stood. The book gives the same answer if the `Set` stood and the row ended before it was judged, and to a repeat of it. A desk that guessed so would trade a setting's amount twice, which is worse. The book would have to remember each ended quote's last revision and its count.

**Test.** `tests/repro/setting_spent_by_earlier_fill.py`. It is expected to fail.
