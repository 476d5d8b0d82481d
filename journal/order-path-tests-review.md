# Did the new order path weaken its tests?

Most changed tests are as strict as before. Seven weaknesses were found and repaired, and seven remain.

## The problem

Replacing the order path broke many tests, and the authors of the new path changed those tests themselves. A test of documented interfaces must keep passing, but for the changes that the design lists. A test of a mechanism that is gone needs a successor that is as strict about what the user sees. Nobody may change a fault test's limits, timing, workload or seed to make it pass.

## What was checked

A model that had written none of the changes read the diff from commit 5d10f6e5 to cd58d366. It covered the changed and deleted files in `tests/repro`, `tests/promises`, `crates/cli/tests`, `crates/faults`, `crates/sim` and `.config/nextest.toml`. It did not review the other crates' own tests or `tests/vectors`, and read only some of the new scripts.

**It ran nothing.** Every judgement comes from reading, and it saw no run of any repair.

## What is still weaker

| Test | What is lost, and why |
|---|---|
| `copied_folder_trades_again` | It required a folder that never saw an order open to name that order in its history. That check is now the expected failure `unseen_order_unnamed`. The README lists this regression, but the design did not allow for it. |
| Fault seeds 640 to 651 | They restored the exchange under running makers, and required that no earlier order filled. They now only restart it, as it has no data. No seed restores the sequencers while orders trade, so only a script without load tries that on real processes. |
| `an_exit_gets_ahead_of_every_immediate_order_that_could_still_be_filled` | It counted over 200 inbox entries. One closure now replaces those revocations, but the test accepts from 2 to 199 entries of any kind. It should look for the closure. |
| `no_order_that_is_waiting_rests_after_its_session_ends_or_all_are_cancelled` | Calls no longer queue for the folder, so they now wait at a stopped daemon. The test no longer shows that a running daemon's `POST /cancel`, or a closed feed, overtakes calls that it has already taken. |
| The fixture of beddc04 | Its market's tick used to survive the upgrade. That commit kept rules only in the exchange's log, so the test now expects a warning and sets the tick again. The changelog states the loss, and the fixture of 0.4.0 must still keep its tick. |
| The fault harness's order flow | Orders expire after 62 blocks in place of 12, so that one signed as an outage begins can still open after it. This eases a fault test's workload, and the review saw no run that showed the need. |
| `false_exchange_learns_key` | It was already expected to fail, but its control showed that honest exchanges saw different keys. The design gives that up, so the control is gone. |

## What was repaired

| Test | What had been lost | The repair |
|---|---|---|
| `halt_lost_with_stale_member`, `late_gateway_lifts_halt` | They showed that no backup lifts a halt. Both were deleted, and `backup_lifts_halt` was listed as an expected failure. | Sequencers keep the markets' rules outside their data, and the script must pass. |
| `restored_exchange_revives_order`, `vouched_exchange_revives_order` | Their successors harmed only an exchange, which has no data. No script restored the sequencers past a cancel. | `backup_revives_order` does so, also with a trusted disk. |
| `OrdersOutlastFaults`, `ReportedOrdersStand` | The harness excused any break, even after one leader's death, and excused missed orders from the first fault of any kind. | A break fails the run unless most sequencers were down together, and the excuse starts then. A node counts as down until three seconds after its restart. |
| `cancel_stuck_behind_fill` | It could pass with the cancel unheard, because a dead daemon's quotes stay off the book after a break. | It also cancels a plain order, with the gateways stopped. |
| The three tests of orders in `kills.rs` | They killed a command before and after each save, and then only after. | One more round discards all that a finished command saved, and runs it again. The other kills remain less exact than before. |
| `ended_order_placed_again` | Both orders expired after 20 s, which would hide a revocation that ended nothing. | Only one order expires. |
| `replace_cuts_fills` | It proved only 300 of an order's 1,000 fills. | It trades all 1,000. |

Three upgrade scripts that only `.ci/long` runs had not been adapted, and waited for trading on a chain that refuses orders. They now convert their folders and wait for swaps.

## What is as strict

- Tests of fees, quotes' ids, suspended orders and cancels without an exchange follow changes that the design lists, and keep their exact assertions.
- The other deleted scripts tested an exchange's disk, its marks, its majority or its calls to gateways, or the putting back of a chain. Their successors check that a cancel holds and that no lie becomes an outcome. Those about rollbacks also check now that an uncancelled order still trades.
- Several scripts that raced a command now hold its message in a relay, so they reach the moment on every run.
- Eleven scripts left the list of expected failures, and one joined it. `exchange_ignores_cancel` is among the eleven, and still sends a match of the cancelled order.
- `tests/promises` gains a power cut, and its loads last 30 s longer to cover it. No existing fault test has a new seed. The simulator's only change is to start under the fifth rules.

A few tests gained a wait or a retry, and keep their checks. Two wait for a quote to return after its exchange restarts, one waits for a timer to fire, and `refill_undoes_cancel` retries a refused setting. The timer's race was inferred from one failure, and was not reproduced. Five scripts also reserve more of the machine in CI, which leaves their own limits as they were.

## The bugs that led to the new path

Fifteen bugs were known in the old path. Each has a script in `tests/repro`, or a test in `order-sim`'s `bugs.rs`. Making this list showed that the failed copy of the rules had moved to the sequencers unfixed.

| Bug | Test |
|---|---|
| A market order traded late, at a far worse price | `late_market_order.py` |
| A hard cancel of a filled order ended another | `hard_cancel_of_filled_ends_other.py` |
| Two daemons quoted the same funds | `two_exchanges_one_phrase.py` |
| Small orders locked a wallet | `grid_locks_wallet.py` |
| A cancel of all listed only some orders | `cancel_all_omits_filled_orders.py` |
| Closed feeds used up the markets | `closed_feeds_use_up_markets.py` |
| A market order missed the best ask | `market_order_misses_best_ask.py` |
| Quotes held many times their size | `quotes_on_all_of_the_funds_are_taken_since_spare_room_is_taken_back` |
| New rules ended a quote early | `quote_ends_on_new_rules.py` |
| A killed hard cancel reran as refused | `killed_hard_cancel_refused.py` |
| A crashed daemon's quotes stood long into its restart | `old_calls_delay_crash_cancel.py` |
| Thousands of quotes took minutes to set or cancel | `hard_cancel_takes_a_minute.py` |
| Replacing the gateways stopped the exchange | `exchange_loses_gateways.py` |
| A failed save of the rules was not tried again | `rules_copy_not_retried.py` |
| Unread cancels closed a connection | `unread_cancels_close_stream.py` |
