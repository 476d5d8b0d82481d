# One damaged bit in `market-rules` halted another market

Found by a model that tested the real programs.

**Cause.** The file had no checksum, and a leader applies it to each market for which the log has no rules.

**Fix.** It ends with a hash. A member names a damaged file in its log, does without it, and writes it again from the replicated log. The operator's commands fail on one.

**Tests.** `market_rules_unchecked.py`.

**Cost.** None.

**Since the order table.** Market rules are in the sequencers' log. So `market_rules_unchecked.py` lost its trigger and was deleted. `tests/repro/halt_lifted_by_new_log.py` checks the promise.
