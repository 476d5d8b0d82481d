# Lists and streams are complete, or say that they are not

A model wrote this entry. The choices were made by argument, and only the chosen designs were built.

## The problem

Scripts on real processes showed five wrong answers in release 0.6.0, none of them with an error.

| Script in `tests/repro` | What it showed |
|---|---|
| `first_watch_fails_then_misses` | A CCXT stream whose first call failed never told of an order that filled before it connected |
| `watch_orders_long_gap` | After 1,100 replacements in a gap, `watch_orders` skipped a filled order |
| `slow_bot_gets_old_tickers` | A bot that computed for 4 s at a time got prices that were 17 to 27 s old, stamped with the present |
| `history_dates_cut` | `/history` for one year gave 1,000 of 1,205 rows |
| `restored_fills_misdated` | A restored or watching folder dated every order's first fill to the moment at which it found it |

In each, the daemon knew something that its answer left out: that a list was cut, when a price was current, or which batch a fill was in.

## Prices

| Option | Verdict |
|---|---|
| The daemon skips prices that a later one has replaced | It cannot take back what is in the sockets' buffers, and those held over 20 s of prices |
| The client uses the feed as a bell, and reads `/book` | A call for each change, and the backlog still grows |
| Each message has its time, and a client that finds an old one opens a new feed | Chosen. A feed starts with the current prices, so the daemon needs nothing but the time |

The first version always accepted a new feed's first price for each market, so that clocks which disagree could not starve a bot. That was a wrong guess: the bot woke after part of those prices,
blocked again, and got the rest 8.0 s late. A price now counts as old only once the feed itself is over a second old, which rules out starving just as well.

All price streams share one feed, so connections no longer grow with the lists that a bot watches. A market joins only once `/book` has answered for it, as one silent exchange would keep the feed from opening for all.
Streams of orders and trades still have a feed each, because one that is not read must be able to fall behind without holding up the others.

## Orders

| Option | Verdict |
|---|---|
| A numbered record of ended orders, like that of fills | It would be complete. But it is a new stored index, and a folder from 0.6.0 would still need a way to say that its list is cut |
| The list says where it is cut, and the stream finds the rest through the fills | Chosen. It needs no stored data |

After a gap, the stream tells of every order that the bot knew as open or that has traded. Only an order that opened and ended untraded can be missing, and the stream then raises `InvalidNonce` once.
It raises that needlessly if only quotes have filled the list. `fetch_orders` refuses a `since` that the list does not reach.

A stream whose first call fails has no position in the record. It now goes by times, and errs towards telling too much. That replaced the rule that each order makes a failed stream try again.

## The time of a first fill

A first fill posts no time. `history` already gave such a fill the time at which its batch opened, and the record of fills now does the same, from the ledger's clock.
Counting back from the present at one block time for each block would have needed no clock, but is wrong by the length of every stall since. Reading the time out of `history` would have read the whole wallet for each page.

The price is that an approximate time is now too early, where it used to be too late, so a filter by `since` could miss the fill. CCXT therefore counts such a trade as up to ten minutes later than its time.
