# After a crash, a daemon for another exchange left the old quotes standing

Found by a model that tested the real programs.

**How it showed.** They were listed nowhere, and sold.

**Cause.** Leftover quotes were cancelled only at the first exchange.

**Fix.** They are cancelled at every exchange that the daemon signs in to.

**Tests.** `tests/repro/crash_leftover_on_other_exchange.py`.

**Cost.** One more question at each sign-in.
