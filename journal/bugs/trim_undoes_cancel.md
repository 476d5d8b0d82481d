# A quote that was being trimmed came back after a cancel

Found by a model, testing unreleased code on real processes.

**How it showed.** `DELETE /quotes` was done, and the ask then stood under a new id.

**Cause.** The trim began after the cancel, and took the quote's end for the result of its own cancel.

**Fix.** It was mended, and then trimming was [taken out](../immediate-orders.md) altogether.

**Tests.** None, as nothing can trigger it now.

**Cost.** A quote's proceeds cannot be used until the quote ends.
