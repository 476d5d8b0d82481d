# A test's feed ended by itself

**How it showed.** `a_fill_that_cannot_be_checked_yet_is_held` failed once in CI, within 0.2 s of waking its daemon. So it had not waited for a fill: the thread that reads the feed had ended.

**Cause.** That thread's socket had a timeout, and Linux does not restart such a read after a signal. The test starts many commands, and each one's exit is a signal. This is inferred, because the thread dropped its error.

**Fix.** The thread reads with no timeout, and prints why it ends. Each wait for a message keeps its own limit.
