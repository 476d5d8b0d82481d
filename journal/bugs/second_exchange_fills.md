# Fills on a second exchange never reached the record

Found by a model, testing the released code on real processes.

**How it showed.** Another device bought three times on the second exchange, and `/fills` was empty and `up_to_date`.

**Cause.** The daemon followed and asked only its first exchange.

**Fix.** It keeps a stream to each, and asks all of them after any gap.

**Tests.** `tests/repro/second_exchange_fills.py`.

**Cost.** `/fills` is not `up_to_date` while any exchange is out of reach.
