# A call that waited in a frozen daemon's socket passed the fence

Found by a model that tried to break other fixes on real processes.

**How it showed.** A quote that was sent to a frozen daemon rested after a timer or a cancel that came later.

**Cause.** A call took its sweep when the daemon read it, and the waking daemon heard of the new sweep first.

**Fix.** After a pause of over half a second, the calls of the next quarter of a second count as of the sweep before the pause.

**Tests.** `tests/repro/frozen_daemon_passes_fence.py`.

**Cost.** A call that really comes just after such a pause and such a sweep is refused.

A shorter pause was not noticed, so [the kernel now dates each call](briefly_paused_daemon.md).
