# An import into a ledger's founder outranked later disks

**Found by.** A model, on real processes of 0.5.0.

**How it showed.** A ledger had grown from one replica to three. After a power cut and an import into the first, the two intact disks counted as gone, and trusting one did nothing.

**Cause.** The founder's `node.toml` names only itself, so the import left out the mark that keeps its result from the others. Only [another bug's crash](import_after_resize_crashes.md) kept `trust-disk` from discarding the later blocks.

**Fix.** Every import is marked. The replica decides whether it is alone when it starts, after it has read its stored members and its memo and has listened for calls.
An import that 0.5.0 left unmarked, and that has never run, is recognized by its snapshot and marked.

**Tests.** `import_after_growth_voids_disks.py` and `import_into_founders_first_folder.py` in `tests/repro`.

**Cost.** None.

**What remains.** A founder that has also lost `known-members`, and that no member calls as it starts, runs alone. That is the limit of [a whole folder and a reboot](../limits-going-back.md#a-whole-folder-and-a-reboot).
