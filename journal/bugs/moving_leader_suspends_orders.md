# Moving the sequencers' leader suspended every order

**Found by.** A model that tested 0.5.0 on real processes.

**How it showed.** The next leader declared a break, although two of three members had kept running.

**Cause.** Members withhold their reports for a second after the news of a move, and the election fell within that second. A withheld report counted as a member that had stopped.

**Fix.** The leader asks again while a member answers and withholds its report.

**Tests.** The script.

**Cost.** Orders wait for up to that second after such a move.
