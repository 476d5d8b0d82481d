# A zeroed page in the archive panics every command

A model found it on real processes, in 0.5.0.

**How it showed.** `balance`, `history`, `cancel --all` and `exit --force` exited with 101, and none named the file.

**Cause, inferred.** redb parses pages without checking them, and the wallet adds no check.

**Fix.** It is that of [the flipped bit](flipped_key_hides_fill.md).

**Test.** `tests/repro/zeroed_page_panics_wallet.py`.
