# One trader can fill an exchange's share of the order table

A model found it on real processes, in 0.5.0. Open, and no fix has been tried.

**How it showed.** With 64 exchanges, one daemon placed 30,720 orders, and another trader's was refused. With one exchange it would take about two million.

**Cause, traced by reading.** The table's room has no share for each trader.

**Test.** `tests/repro/one_trader_fills_table.py`, which is expected to fail.
