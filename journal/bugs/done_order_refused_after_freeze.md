# Settled requests were called refused after a freeze

A model found it by repeating request ids on a frozen rollup.

**How it showed.** The repeats of a `buy`, an `offer` and an `invoice` that had all settled exited 1 as `refused`.

**Cause.** Each command ran a step that fails after a freeze before it looked for its saved outcome.

**Fix.** A freeze now refuses only an order that the desk has never had, and counts as the end of the offer or invoice in an `--out` file. A command that cannot start, and may be a rerun, is `unknown` whatever
stopped it.

**Test.** `tests/repro/done_order_refused_after_freeze.py`.

**Cost.** None.
