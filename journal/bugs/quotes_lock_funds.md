# Quotes held up to 76 times their size

A model found it on real processes, in 0.4.0.

**How it showed.** Orders that fitted the balance were refused, and a grid on 95% of its funds always had refusals.

**Cause.** A quote's spare room was never taken back, and its proceeds stayed locked until it ended.

**Fix.** In [the desk](../order-desk.md), an order commits only what it may still give. A replacement frees the rest of its note on demand.

**Test.** `tests/repro/quotes_lock_funds.py`.
