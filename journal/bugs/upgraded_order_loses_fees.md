# An order of 0.4.0 loses its fees

A model found it on real processes, in 0.5.0.

**How it showed.** Its `fill_fees` were 0 after the upgrade, although its history had the fee.

**Cause, traced by reading.** The conversion sets that field to zero.

**Fix.** The conversion takes each fill's fee from the history.

**Open.** An order that 0.5.0 has already converted keeps its zero. So does one that another folder placed under 0.4.0.

**Test.** `tests/repro/upgraded_order_loses_fees.py`.

**Since 0.6.0.** Fees that were not carried over are [null](../one-mode.md#stored-leftovers).
