# A second `fetch_my_trades` with the same `since` lacks the trade that the first gave

A language model found this. It takes plain use and one fill with an approximate time, as after another device's trade while the daemon was down, or in a restored or watching folder.

- **How it showed.** A trade is made after `since`, and its approximate time is before it. The first call gives it, and the same call again gives `[]`.
- **Cause.** `fetch_my_trades` (`clients/python/src/veilmarket/ccxt/account.py`) also stores a page's cursor under the call's own `since` when the page has only late fills, so a repeat counts as the next page.
  That is deliberate, for a pager that keeps its `since` (`test_a_trade_that_may_be_later_than_its_time_is_given_once`). A bot that reads again to add up an order's trades gets none.
  By reading, any other read whose page ends in the same millisecond also overwrites a pager's cursor, so the pager misses a late fill.
- **FAIL line.** `FAIL: fetch_my_trades with the same `since` gave 1 trade and then 0, although the trade was made after that time`
- **Fix to try (untested).** Store the cursor only under the page's last time plus one, and only if that is after `since`. A pager then gets such a trade again, and can drop it by its id. Otherwise document it.

**Open.** No fix has been tried.

**Test.** `same_read_loses_trade.py`.
