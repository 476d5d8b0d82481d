# A damaged leader kept a group of five from catching up

A model found it, testing beddc04.

**Cause.** That of [damage_spreads](damage_spreads.md), with five members.

**Fixed** as that file says.

**Test.** `tests/repro/damaged_snapshot_source.py`.
