# A second exit floods the inbox, and fails

A model found it on real processes, in 0.5.0.

**How it showed.** A wallet that had once left with `--force` exited with 40 orders. It posted 50,258 entries and paid 535 FEE, against 84 and 1 in the control.

**Cause, traced by reading.** The first exit left a flag set, under which the wallet revokes 2,048 keys of 0.4.0 for each order's note. Its gas budget also lacks the surcharge of rule I5.

**Fix.** Under the fifth rules, an exit takes a note for part of an old chain only if a fill made it, and it is on no line. The gas budget includes the surcharge.

**Test.** `tests/repro/second_exit_floods.py`.
