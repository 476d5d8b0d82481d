# An unanswered withdrawal stays `unknown` after a rebuild

A model found it by reading, and a script then showed it on real processes.

**How it showed.** A withdrawal was killed before its answer, and a rebuild gave up its earmark. Reruns on the healthy cluster were `unknown` until it expired.

**Cause.** The wallet ends a doubt by spending its note, and that note no longer existed.

**Fix.** A rerun drops the doubt if the move into its blank is broken. The old withdrawal can settle only after that move, which conflicts with the next earmark or bar. That costs nothing.

**What is left.** If another folder made the earmark, this one has no receipt for that move, and still waits for the expiry.

**Test.** `tests/repro/unmade_withdrawal_unknown.py`.
