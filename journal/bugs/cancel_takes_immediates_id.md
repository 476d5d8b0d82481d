# A cancel took over an immediate order's request id

Found by a model, testing unreleased code on real processes.

**How it showed.** The cancel ran, and a repeat of the order that had traded then said `failed`.

**Cause.** A cancel's first step looked only for the request's own file, which an immediate order does not have.

**Fix.** The separate log of immediate orders was [taken out](../immediate-orders.md), so every order has its own file.

**Tests.** `tests/repro/cancel_takes_immediates_id.py`.

**Cost.** That of the removal.
