# A stop that had had its fills held its funds for ten seconds

A model found it, while it tested the fix of [a repeat that was refused and then traded](refused_repeat_trades.md). No release had it.

**How it showed.** A command placed a stop with `--fills 3`, and a daemon ran when it had had them. The rest was called available, but each sale of it missed its deadline.

**Cause.** A desk that did not open a row cannot tell whether its owner allows more fills, so it waits until no next row can open. It kept the row's note meanwhile.

**Fix.** It gives the note up as soon as it would sign no next row itself.

**What remains.** The order still shows as `unknown` for those ten seconds.

**Tests.** `a_stop_that_has_had_its_fills_frees_its_funds_at_once_whoever_placed_it` and `spent_stop_locks_funds.py`.

**Cost.** None.
