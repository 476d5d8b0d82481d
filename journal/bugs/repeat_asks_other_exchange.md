# A setting that had sold was `refused` at a daemon that had restarted on another exchange

A model found it on real processes at 6509d22. A bot that obeyed would have sold the amount again.

**Cause.** The repeat of an interrupted call asked only the present first exchange, and the log does not say where a call went.

**Fix.** It asks every exchange, until one has the order. The wallet's list keeps the old exchange until the call is repeated or its quote expires. The first fix kept it only until the old quotes were cancelled, and a model found that a daemon with only URLs then said `refused` again.

**Test.** `tests/repro/repeat_asks_other_exchange.py`. Its first quote used to be at 2,100, so the setting at 2,000 needed a new signature. That setting stood only once the deaf daemon had connected again, after five or six seconds.
Since [a setting is given up after 7.5 s](quote_set_after_deadline.md), the set-up has little time to spare, and it failed once in CI. The first quote is now at 1,900, so the setting stands while no answer can arrive. The checks are the same.

**Cost.** After a restart, such a repeat stays `unknown` while any exchange is away, [even one that was never used](repeat_needs_unused_exchange.md). Cancels of all and the timer need that exchange for as long as it is on the list.

**What remains.** A daemon that is not given the old exchange still says `refused` if the repeat comes after the quote's signatures have expired, or if another command has dropped that exchange from the list.
