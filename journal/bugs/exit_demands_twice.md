# `exit --wait` reported twice the funds after a freeze

A model that did not write the code found it.

**How it showed.** A wallet with 5 ETH reported 10 as demanded.

**Cause.** It added the exit that the freeze dropped to the claim of the same note.

**Fix.** Exits are followed until they leave the inbox, and one that paid nothing counts as nothing.

**Tests.** `tests/repro/exit_demands_twice.py`.

**Cost.** Nothing measurable.
