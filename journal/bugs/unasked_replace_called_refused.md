# A replacement that another folder had done was called refused

A model found it on real processes, in 0.5.0.

**How it showed.** The call was repeated while the sequencers hung. It was refused, and later done.

**Cause.** The desk gave up with its own failure before the log had said whether it knew the id.

**Fix.** A refusal waits for the log's word. Without that, the call is `unknown` at its deadline.

**Test.** `tests/repro/unasked_replace_called_refused.py`.

**Cost.** Such a call takes its whole deadline during an outage.
