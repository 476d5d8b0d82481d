# `cluster add` deleted the files of a node whose data it could not read

A model found it, with an older `cluster.toml`.

**Cause.** Any error in listing `data` counted as an empty folder.

**Fix.** Only a missing folder does. It costs nothing.

**Test.** `tests/repro/add_deletes_unreadable_node.py`.
