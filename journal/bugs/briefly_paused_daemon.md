# A daemon that was paused for under half a second passed the fence

A model found it by reading.

**How it showed.** A quote that was sent before a timer ran out rested after it.

**Cause.** A call was dated when it was read, and two detectors of freezes guessed when that was late.

**Fix.** A call is dated by the kernel, which knows when a socket last got data. It counts as of the sweep that had been heard of then. Both detectors are gone.

**Tests.** `tests/repro/briefly_paused_daemon.py` and `frozen_daemon_passes_fence.py`.

**Cost.** One system call for each request. The date can be 10 ms late, and only Linux gives it.
