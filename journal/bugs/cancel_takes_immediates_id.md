# A cancel took over an immediate order's request id

Found by a model, testing unreleased code on real processes.

**How it showed.** The cancel ran, and a repeat of the order that had traded then said `failed`.

**Cause.** A cancel's first step looked only for the request's own file, which an immediate order does not have.

**Fix.** It also looks in the log of immediate orders, and is refused for its other terms.

**Tests.** `tests/repro/cancel_takes_immediates_id.py`.

**Cost.** On the command line, a cancel with an id reads that log first.
