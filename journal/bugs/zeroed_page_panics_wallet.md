# A zeroed page in the archive panics every command

A model found it on real processes, in 0.5.0. Open, and no fix has been tried.

**How it showed.** `balance`, `history`, `cancel --all` and `exit --force` exited with 101, and none named the file.

**Cause, inferred.** redb parses pages without checking them, and the wallet adds no check.

**Test.** `tests/repro/zeroed_page_panics_wallet.py`, which is expected to fail.
