# `quote` printed a total that went back

A model found it on real processes, in 0.5.0.

**How it showed.** After a pause, the total of a mandate's fills fell and then rose again.

**Cause.** The notice of a lapse has the total as of the last `Set`, and the delegate let that replace later fills.

**Fix.** Within one era, the total is never below that of the last fill.

**Test.** `tests/repro/mandate_filled_goes_back.py`.

**Cost.** None is known.
