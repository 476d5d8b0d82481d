# Each trim gave a quote its whole `fills` again

Found by a model, testing unreleased code on real processes.

**How it showed.** A quote for two fills had six.

**Cause.** The rest of a quote copied its `fills`.

**Fix.** A trim takes off those that it has had.

**Tests.** `tests/repro/trim_exceeds_fills.py`.

**Cost.** None.
