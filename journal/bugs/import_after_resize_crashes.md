# A ledger that was resized crashed after an import

**Found by.** A model, on real processes of 0.5.0.

**How it showed.** `ledger import` succeeded, and each `trust-disk` then ended the replica with "entry 2 is out of order".

**Cause.** The import took its members from an outdated `node.toml`. Setting them right appended an entry after the imported snapshot, to a log that ended before it. Only Raft's own start moved a log up to its snapshot, and that comes later.

**Fix.** A log that is behind its snapshot is moved up to it when the directory is opened. That also covers a crash just after a snapshot was received, and a folder that 0.5.0 left in this state. The import reads the stored members too.

**Test.** `tests/repro/import_after_resize_crashes.py`.

**Cost.** None.
