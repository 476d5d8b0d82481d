# A node that could not write its keys' disk trusted removed nodes

A model found it by reading, and a script then showed it on real processes.

**How it showed.** A removed gateway stayed ready.

**Cause.** A revocation took effect only by way of the file.

**Fix.** The process remembers what it has not stored, and judges certificates by both.

**Cost.** None.

**What remains.** A node whose disk hangs, and does not fail, may hear of no revocation until the disk answers.

**Test.** `tests/repro/unwritable_trust_keeps_removed_node.py`, and a unit test in `trust.rs`.
