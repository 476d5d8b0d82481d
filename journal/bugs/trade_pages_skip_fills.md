# A bot that polls `fetch_my_trades` loses trades

A model found it on real processes, in 0.6.0-dev.

**Promise.** C1 and E7, and `docs/python.md`: a page never splits a millisecond, so "go on from the last `timestamp` plus one".

**How it showed.** With no fault, a maker's bot polled in just that way while takers filled its order. It lost trades for good, with no error. At about 150 fills a second and a pause of 0.3 s between polls, another run lost 4 of 4,384: fill 4000 ended a page, and 4001 to 4004 had the same millisecond. The daemon's record had them all. The script repeats the race until it is lost, for up to 8,000 fills.

**Cause, by reading.** `latest_trades` in `clients/python/src/veilmarket/ccxt/account.py` returns the record up to its live end, and `page_length` in `structures.py` keeps together only the fills that it was given. The daemon can record more fills of the last millisecond just afterwards. `last_fill` confirms an earlier moment, but the page is not cut at it, and the page's own `up_to_date` is not read.

**Fix.** The client remembers which fill each page was read up to. A call that goes on from that page also gets every fill that was recorded since, whatever its time. That covers a fill from a slower exchange too. Holding back the last millisecond was weighed and dropped, as it would hide a lone trade and miss late fills.

**Test.** `tests/repro/trade_pages_skip_fills.py`, which races for its fault, and `test_paging_gives_each_fill_once_however_late_it_is_found`, which forces it.

**Cost.** A page can start with a trade from before its `since`. A program that restarts has only the ids to go by.
