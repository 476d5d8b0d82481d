# A parked note stopped `revoke --all`

A model that did not write the code found it.

**How it showed.** After an exit had parked a note, every `revoke --all` was refused, and an open offer was then taken.

**Cause.** The wallet put the parked note in a move, which the operator must refuse.

**Fix.** It leaves out parked notes, and those whose exits the operator has taken in.

**Tests.** `tests/repro/revoke_all_parked.py`.

**Cost.** Nothing measurable.
