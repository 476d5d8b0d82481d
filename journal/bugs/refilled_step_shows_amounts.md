# A step that is filled twice shows the difference

A model found it on real processes, in 0.5.0. Open, and no fix has been tried.

**How it showed.** A cluster lost a final fill, and the resumed order filled again. The two posted legs differed by exactly the difference of their amounts.

**Cause, traced by reading.** Rules O4 and O5 fix a step's pad, whatever its fill is.

**Test.** `tests/repro/refilled_step_shows_amounts.py`, which is expected to fail.
