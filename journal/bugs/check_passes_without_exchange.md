# `status --check` passes with no exchange

A model found it on real processes, in 0.5.0.

**How it showed.** The check exited with 0 while every order failed. The tests' own clusters rely on this, so a fix must change them too.

**Cause, traced by reading.** The verdict requires that all exchanges work, which holds for an empty list.

**Fix.** `--check` fails, and the verdict is `Taking direct swaps`. The field `trading` keeps its value, as scripts for clusters without an exchange wait on it.

**Cost.** A cluster that is meant only for direct swaps must test `accepting` in place of `--check`.

**Test.** `tests/repro/check_passes_without_exchange.py`.
