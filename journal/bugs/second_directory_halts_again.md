# Changing one market halted another, below format level 2

A model found it on real processes, in the first [fix for old copies of the directory](old_directory_lifts_halt.md).

**Cause.** `operator market` first reconciled every market, and a copy with no time keeps its halts.

**Fix.** Below level 2, that command touches only its own market, as in 0.5.0. Every command names each market that it halts from its copy. That costs nothing.

**Test.** `tests/repro/second_directory_halts_again.py`.
