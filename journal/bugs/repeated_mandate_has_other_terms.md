# A repeated request wrote a mandate with other terms

A model found it on real processes, in 0.5.0.

**How it showed.** A second device's file allowed only the amount and price that the first bot was offering.

**Cause.** The file was made from the order as it then stood.

**Fix.** The outcome of the call that places a mandate has the signed terms.

**Test.** `tests/repro/repeated_mandate_has_other_terms.py`.

**Cost.** None is known.
