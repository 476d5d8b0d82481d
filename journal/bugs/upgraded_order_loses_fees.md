# An order of 0.4.0 loses its fees

A model found it on real processes, in 0.5.0. Open, and no fix has been tried.

**How it showed.** Its `fill_fees` were 0 after the upgrade, although its history had the fee.

**Cause, traced by reading.** The conversion sets that field to zero.

**Test.** `tests/repro/upgraded_order_loses_fees.py`, which is expected to fail.
