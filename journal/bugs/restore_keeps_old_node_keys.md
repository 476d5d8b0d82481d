# A restore left old keys in the nodes' folders

A model found it. The directory was from before `rotate-key receipt`, and its `keys` from after. The check passed, and the cluster never traded.

**Cause.** The check read only `keys`. A node's folder that existed got a new certificate, and kept its other keys.

**Fix.** Once every configuration is in place, each node gets all keys of each kind that its configuration names. It loses none of its own.

**Tests.** `tests/repro/restore_keeps_old_node_keys.py`, and `a_merge_brings_later_keys_and_takes_none_away`.

**Cost.** None. A key at an absolute path on another host cannot be written from here, so the restore asks the operator to copy it.
