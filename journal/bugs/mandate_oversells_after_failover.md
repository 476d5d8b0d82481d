# A mandate's line for 1 ETH sold 11

A model found it on real processes, in 0.5.0.

**How it showed.** After the sequencers' leader hung, `quote` printed 10 ETH that had never traded, and offered them on top of the next line.

**Cause.** The delegate built each total on a count that included [matches in flight](quote_trades_over_its_amount.md).

**Fix.** The exchange counts only logged fills. The delegate also lowers a line's total whenever an exchange reports less, as one of 0.5.0 may.

**Test.** `tests/repro/mandate_oversells_after_failover.py`.

**Cost.** A fill that is in flight when a line is read counts against that line.
