# With the exchange away, a hard cancel of everything through the daemon spent no note

A model found it on real processes at 6509d22. It gave 504 at each repeat if a quote stood, or if an earlier daemon's might. Everything sold when the exchange returned.

**Cause.** The call first cancelled the quotes at the exchange, and stopped if that failed.

**Fix.** A hard cancel goes on, as it spends the quotes' notes too.

**Test.** `tests/repro/hard_cancel_gives_up.py`.

**Cost.** None.

**What remains.** In that state a plain cancel of all, or a hard one of a quote's id, still gives 504 and spends nothing. To go on could call a plain cancel done while a quote stands.
