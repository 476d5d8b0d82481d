# An import into a ledger's founder outranks later disks

A model found it on real processes, in 0.5.0. Open, and no fix has been tried.

**How it showed.** A ledger had grown from one replica to three. After a power cut and an import into the first, the two intact disks counted as gone, and trusting one did nothing.

**Cause, traced by reading.** The founder's `node.toml` names only itself, so the import acts as if it were alone. By the code, only [another bug's crash](import_after_resize_crashes.md) then keeps `trust-disk` from discarding the later blocks, so the two must be fixed together.

**Test.** `tests/repro/import_after_growth_voids_disks.py`, which is expected to fail.
