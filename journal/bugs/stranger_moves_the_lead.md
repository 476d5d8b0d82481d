# A client with no funds deposes an exchange's leader

A model found it on real processes, in 0.5.0. Open, and no fix has been tried.

**How it showed.** It connected only to the standbys. After 70 s the healthy leader gave way, and a quote lost its place.

**Cause, inferred.** The leader counts anybody's streams as evidence that traders cannot reach it.

**Test.** `tests/repro/stranger_moves_the_lead.py`, which is expected to fail.
