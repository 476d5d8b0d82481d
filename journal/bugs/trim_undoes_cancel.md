# A quote that was being trimmed came back after a cancel

Found by a model, testing unreleased code on real processes.

**How it showed.** `DELETE /quotes` was done, and the ask then stood under a new id.

**Cause.** The trim began after the cancel, and took the quote's end for the result of its own cancel.

**Fix.** A trim leaves a quote alone if a cancel has come since it was set, or if the exchange no longer has it open. Its rest is sent as of the [sweeps](../sweeps.md) known before that. A cancel by id at the daemon also stops a quote's rest.

**Tests.** `tests/repro/trim_undoes_cancel.py`.

**Cost.** One more question for each trim.
