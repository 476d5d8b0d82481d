# A maker that moves its bid under takers fires a stop far below it

A model found it on real processes, in the candidate for 0.6.0.

**Promise broken.** E16 (a stop stays off the book until the best bid falls to its price). The stop's owner loses money. `docs/exchange.md` does say that
a stop's waits add up if a price is away more than it is there, but an ordinary maker did not get there in 0.5.0.

**How it showed.** A maker set its bid at random between 1,990 and 2,009 with no `limit`, each call after the answer to the last. Two takers sold 0.01 ETH to it about
every 60 ms. Every setting was `done`, and none took 100 ms in a similar run. After about 3 s a stop at 1,900 fired, and sold 1 ETH to a bid at 1,800. There was no fault.
With a fixed `limit` it passes, and so does release 0.5.0 with no `limit`. A maker that only alternated between two prices, with no takers, fired nothing. Nor did one that paused for 20 or 100 ms between calls, on loopback.

**Cause, by reading.** A tighter limit is now signed anew (`Order::has_outgrown_row` in `crates/desk/src/order/facts.rs`), and the default limit is the price. So *every* move
replaces the row, where 0.5.0 soon held the loosest limit and stopped signing. A replacement that a fill overtakes is declined, the old row is held off the book
(`Book::hold_for_replacement`), and the desk waits `COOLING`, 50 ms, before it signs again. Settings then take about 60 ms, and the bid is away most of the time.
`Book::charge_stops` (`crates/book/src/patience.rs`) adds that up. Once it passes 1 s, a withdrawn quote that has stood only briefly weighs as `Left`, so it neither holds the stop nor makes it wait as a taker.

**Fix.** For the first 200 ms of an absence that takers wait for, the price counts as there: it holds a stop, and adds nothing to its account. Every taker waits that long, so such a price can be traded with throughout. That time counts from when the price was last shown, and only the best absent price has it.
The signing of a tighter limit stays, as it keeps a dishonest exchange from filling at the old one.

**Cost.** A trader who signs a quote anew without pause holds stops for as long as it goes on, just as one whose quote rests does. It must show its price to waiting takers every few tenths of a second.

**What remains.** A maker whose every move takes over 400 ms, with no pause between moves, still uses up a stop's patience.

**Tests.** `busy_maker_fires_stop.py` and `a_quote_that_signs_each_move_holds_a_stop_only_while_takers_can_count_on_it`.
