# Each trim gave a quote its whole `fills` again

Found by a model, testing unreleased code on real processes.

**How it showed.** A quote for two fills had six.

**Cause.** The rest of a quote copied its `fills`.

**Fix.** It was mended, and then trimming was [taken out](../immediate-orders.md) altogether.

**Tests.** None, as nothing can trigger it now.

**Cost.** A quote's proceeds cannot be used until the quote ends.
