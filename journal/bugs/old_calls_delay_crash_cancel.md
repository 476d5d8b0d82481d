# A crashed daemon's quotes stood for 10 s into its restart

A model found it on real processes, in 0.4.0.

**How it showed.** After 100,000 calls, the start also took 1.9 GiB.

**Cause.** It read its whole log of calls first.

**Fix.** A start of [the desk](../order-desk.md) reads from its last checkpoint, and looks old calls up by key.

**Test.** `tests/repro/old_calls_delay_crash_cancel.py` counts the bytes that a start reads, and times nothing.

**It came back** when checkpoints were put off for up to 512 KiB of facts: a start read 7.3 to 9.8 MB, where the script allows about 9.4. Spacing them by 4,096 changes made it 9 to 14 MB.
They now wait for 128 KiB at most, unless the archive is busy. The script is unchanged. What that costs a busy daemon has not been measured.
