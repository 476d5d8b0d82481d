# Restored sequencers lacked the operator's key

A model found it, on a cluster whose sequencers build and to which a builder had been added. All three sequencers exited.

**Cause.** A new folder got the keys of the default configuration, and then the saved configuration, which names one more.

**Fix.** It is that of [the old keys in the nodes' folders](restore_keeps_old_node_keys.md), and costs nothing.

**Test.** `tests/repro/restore_lacks_operator_key.py`.
