# A crashed daemon's quotes stood for 10 s into its restart

A model found it on real processes, in 0.4.0.

**How it showed.** After 100,000 calls, the start also took 1.9 GiB.

**Cause.** It read its whole log of calls first.

**Fix.** A start of [the desk](../order-desk.md) reads from its last checkpoint, and looks old calls up by key.

**Test.** `tests/repro/old_calls_delay_crash_cancel.py` counts the bytes that a start reads, and times nothing.

**It came back.** A start read 7.3 to 9.8 MB, where the script allows about 9.4, so CI failed by chance. Three guesses were made without a measurement, and all were wrong.

| Guess | Change | What a start then read |
|---|---|---|
| The clock spaces checkpoints too widely | Space them by 4,096 to 16,384 changes | 9 to 14 MB |
| They wait for too many bytes | Wait for 128 KiB, and not 512 | 9.8 MB |
| The log is mostly outdated orders | Never put off the checkpoint of such a log | 9.5 MB |

A print of each checkpoint's sizes then showed that none was put off near the crash, and that 99% of the log was the calls' outcomes, at 8 KB each. The desk counted eight quotes of an outcome as one change, so it
offered a checkpoint only every 1.6 MB. A start reads two such files, and may file both. By `strace`, it also reads some 700 pages of the tree, or 5 MB, probably to look up its 256 quotes.

Each quote now counts as one change, so a file ends soon after 512 KiB. A busy archive also no longer puts off a checkpoint of large values, as only small ones gain from being filed together.
So the bound does not depend on the machine's speed. The script is unchanged, and five runs on a busy machine read 6.4 to 7.1 MB, where it allowed 9.8 or more.
