# A ledger that was resized crashes after an import

A model found it on real processes, in 0.5.0. Open, and no fix has been tried.

**How it showed.** `ledger import` succeeded, and each `trust-disk` then ended the replica with "entry 2 is out of order".

**Cause, traced by reading.** The import takes its members from an outdated `node.toml`. Setting them right appends an entry after the imported snapshot, to a log that ends before it.

**Test.** `tests/repro/import_after_resize_crashes.py`, which is expected to fail.
