# Moving an exchange's members loses its candles

A model found it on real processes, in release 0.7.0.

**How it showed.** Three members were moved in turn, each once the last was up. A market kept 60 of its 365 daily candles.

**Cause.** A member is up long before it has copied the candles, and `cluster replace` did not ask.

**Fix.** A member's status says whether it has compared with every member that it reaches since it started. A working member moves only if another has.

**Cost.** A move can be refused for as long as the copy takes.

**Test.** `moved_members_lose_candles.py`.
