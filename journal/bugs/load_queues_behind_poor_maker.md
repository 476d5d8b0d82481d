# `veil load` sends one maker's trades one at a time, and they wait longer and longer

A model found it on real processes, at 4736aa97. It is a fault of the load tool, and breaks `docs/load.md`: each trade is sent at its time, whether or not earlier ones have been answered.

**How it showed.** Short pauses made the sequencer answer in up to 50 ms. One maker sold and bought back in turn, 50 times a second each, for 20 s. With stock for 15 sales, about 38 sales a second left the tool, and the last waited 7 to 12 s in it.
Once sent, the sampled ones took 2 to 115 ms. The purchases went through the same desk, and waited 1 ms. With ample stock the last trades waited 0.01 s.

**Cause, by reading and from the times of sending.** `make_on_stand` in `crates/load/src/through_exchange/making.rs`. Every trade that finds the quote used up queues for `place.write()`. The first signs a new quote. Each of the others still takes the write lock, downgrades it, and holds it until its receipt.
So they go one for each round trip, although the quote has room: one run signed only 67 quotes. The lock is fair, so new trades wait behind them, and then get the read lock all at once. Those that the quote cannot cover become the next, longer line of writers.
It lasts once the backlog exceeds one quote, if that side of that maker's market has over one trade for each round trip. The wait has no limit, and `pace` stops sending at 262,144 tasks.

That fits [the long run](../order-path-at-scale.md#the-long-run), where only the largest shares fell behind, beside idle cores. It is an inference that its cause was the same: the reference traffic did not show it at the 300 trades a second that fitted here.

**Fix.** Trades take turns to claim, and give up the turn before they are sent. So only one waits for the write lock, and the rest find its new quote. It costs a lock for each trade.

**Test.** `tests/repro/load_queues_behind_poor_maker.py`, which only `.ci/long` runs, as it times a wait. It has twice that rate and stock for 200 sales. In both runs, the last trades waited 21 s.
