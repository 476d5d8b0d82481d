# An open invoice makes orders wait for the ledger

A model found it on real processes, in changes that had not been released. It broke no listed promise exactly, but the order was placed before the changes.

**How it showed.** With the ledger paused, a sale of `all` got 503 after 10 s.

**Cause.** `may_have_been_paid` in the desk holds an order until the wallet has caught up, with no bound.

**Fix.** An order waits for news of payments for at most half of its call's time, and then goes by the funds that the desk knows.

**What is left.** Such an order is 5 s late. If the whole ledger is down, the sequencers may refuse orders by then.

**Tests.** `tests/repro/invoice_ties_orders_to_ledger.py`.
