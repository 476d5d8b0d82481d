# `cluster restart` left the local maker on the old program

A model found it on real processes, in changes after 0.5.0.

**How it showed.** A local cluster of 0.5.0 was upgraded with `cluster restart`. Under the sixth rules, its maker replaced no order that had filled, while the status said that it was quoting.

**Cause.** The command restarted only nodes, and the maker is a wallet.

**Fix.** A restart of the whole cluster ends with the maker. Its orders stay on the book meanwhile. That [broke rollbacks](rollback_strands_maker.md), so an upgrade now restarts it when the level is raised.

**Cost.** The command waits until the maker quotes again.

**Test.** `tests/repro/restart_leaves_old_maker.py`.
