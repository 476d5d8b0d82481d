# A crashed daemon's quotes stood for 10 s into its restart

A model found it on real processes, in 0.4.0.

**How it showed.** After 100,000 calls, the start also took 1.9 GiB.

**Cause.** It read its whole log of calls first.

**Fix.** A start of [the desk](../order-desk.md) reads from its last checkpoint, and looks old calls up by key.

**Test.** `tests/repro/old_calls_delay_crash_cancel.py` counts the bytes that a start reads, and times nothing.

**It came back.** To save syncs, checkpoints were put half a second apart, and left out for up to 16 MB of facts while the archive was busy. What a start read then depended on the machine's speed:
7.3 to 9.8 MB where the script allows about 9.4. Spacing them by 4,096 to 16,384 changes made it worse, at 9 to 14 MB, since a quote's change takes some 700 bytes. So that spacing now holds only while there are many facts to file. The script is unchanged.
