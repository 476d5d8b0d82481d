# On a short disk, a look-up that spanned three windows was never answered

Found by a model, testing unreleased code on real processes.

**How it showed.** With 4 GiB free on the builder, a restored wallet with one action in each of three windows of 256 batches got none of its receipts.

**Cause.** The builder kept two windows and a request needed all three at once, so each fetch dropped a window that the same request needed.

**Fix.** The builder remembers which items it missed, and keeps them in memory once their window has come (`crates/builder/src/final_batches/wanted.rs`).

**Tests.** `a_request_that_spans_more_windows_than_the_disk_holds_is_answered`.

**Cost.** Memory for up to 1,024 excerpts. Such a request still takes a second or more for each missing window.
