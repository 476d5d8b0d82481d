# After a node was removed, the page named the wrong one as down

A model that did not write the code found it on real processes. With gateway-0 removed and gateway-2 dead, the page said that gateway-1 was down.

**Cause.** The page numbered the nodes by their places in `peers`, but a removed node's name is never used again.

**Fix.** `cluster remove` and `cluster add` list the removed names in each gateway's `node.toml`, and the page skips them.

**Test.** `tests/repro/page_names_wrong_node.py`.

**Cost.** One more setting.
