# `restart --exec` did not wait for a node of 0.6.0

**Found by.** A model that did not write the code.

**How it showed.** With a command that does not block, all three sequencers were down at once.

**Cause.** A node of 0.6.0 gives no start time. That was taken for silence, and silence for the end of the old process.

**Fix.** The command waits for an answer that differs from the one before. Silence is none. `raise-formats` and `operator upgrade` had the same mistake. They now wait for each node to say that it writes the new level, and the second passes over a silent node only if a gateway finds it down too.

**Cost.** `operator upgrade` needs a gateway while any node is down.

**Tests.** `restart_outruns_old_release.py` and `upgrade_passes_hidden_node.py`.

**What failed.** The first fix could not tell one process of 0.6.0 from the next, so an interrupted roll back could not be run again. A model that tested it found that (`rollback_cannot_be_rerun.py`). The command now compares `veil_start_time_seconds`, which every release has.
