# A market order paid 2,100 while another exchange asked 2,000

A model found it on real processes, in 0.4.0.

**How it showed.** It gave no warning.

**Cause.** Each wallet saw one exchange, and each exchange had its own book of every market.

**Fix.** Each market has a home, to which every wallet sends its orders.

**Test.** `tests/repro/market_order_misses_best_ask.py`.

**Limit.** An order that names another exchange rests in a separate book, which only orders that name it too can reach.
