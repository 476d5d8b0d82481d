# One trader can fill an exchange's share of the order table

A model found it on real processes, in 0.5.0.

**How it showed.** With 64 exchanges, one daemon placed 30,720 orders, and another trader's was refused. With one exchange it would take about two million.

**Cause, traced by reading.** The table's room has no share for each trader.

**Fix.** From format level 2, a trader may rest another order only while it has fewer rows than are left of its exchange's share (rule M32). So it gets at most half of what the others leave.

**Cost.** One trader can rest about a million orders at a lone exchange, and not two.

**What remains.** Keys cost nothing, so a client that uses several can still fill the share. Each row needs a funded note of its own, and making one costs a fee. The log cannot tell such a client from several traders.

**Tests.** `m32_a_trader_rests_at_most_half_of_what_the_others_leave_of_a_share`, and `tests/repro/one_trader_fills_table.py`.
