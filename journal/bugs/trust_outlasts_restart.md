# A `trust-disk` that had ended still ended all orders

**Found by.** A model that tested 0.5.0 on real processes.

**How it showed.** A trusted sequencer was restarted before any other had answered. When all three then started on their own disks, they gave up their log.

**Cause.** The ballot of the new reign was promised as soon as the order came.

**Fix.** It is promised only as part of a floor, which takes a majority's answers.

**What the first version broke.** A copy of the trusted disk from that moment then counted as given up by the very reign that began from it. The file `trusted` now tells such a disk that the reign is its own, once another member has entries of it.

**Tests.** The script, and a test in `crates/replication/tests/group/resuming.rs`.
