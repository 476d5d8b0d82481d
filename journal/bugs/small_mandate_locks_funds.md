# A mandate for 0.01 ETH held 2.7 ETH

A model found it on real processes, in 0.5.0.

**How it showed.** Orders and offers were refused for funds that no order could give.

**Cause.** A resting order may stand on a larger note, since a replacement can free the rest. Nothing replaces a mandate's row.

**Fix.** A mandate gets a note with just its amount, if there is FEE to pay for that move.

**Test.** `tests/repro/small_mandate_locks_funds.py`.

**Cost.** It may cost one more fee.
