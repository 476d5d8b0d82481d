# Leads on the exchange and the daemon

Models that read the code, or saw something once, left these suspicions. "Read" means that nothing was run for it.

| Lead | What was done | Result |
|---|---|---|
| Setting a quote at its present price says `done` without asking the exchange | Read `enter` | Already fixed: it asks |
| Fills from just before a daemon stopped have no `order` in the history | Read `take_quoters_fills` | Already fixed: every command takes the orders from the daemon's record |
| When a quote's replacement ends on arrival, the feed never says that the old id ended | Read `place` and `take_answer` | Already fixed: such a replacement is rejected, and the old quote is then cancelled |
| A cancel with a quote's id from before a refill misses the rest | Has a script | [Already fixed](../bugs/cancel_misses_refill.md) |
| `/replace` of a quote tells the feed nothing | Reproduced | [It is refused](../bugs/replaced_quote_not_told.md) |
| A match that is refused twice as a resend ends a resting taker | Reproduced in the engine | [Fixed](../bugs/match_barred_twice.md) |
| A daemon that loses only the ledger signs with an old height | Wrote a script | [Already fixed](../bugs/daemon_checks_heights.md) |
| `replace` lengthens an order's life during a stall | Has a script | [Already fixed](../bugs/replace_extends_life.md), and now also [after a crash](../bugs/replace_rerun_after_cancel.md) |
| `SIGHUP` leaves a daemon's quotes | Has a script | [Already fixed](../bugs/hangup_leaves_quotes.md) |
| After a rebuild, `/fills` lists a fill that was given up | Has a script | [Already fixed](../bugs/fill_lost_after_rebuild.md) |
| The maker stays with an exchange that was removed | Has a script | [Already fixed](../bugs/maker_outlives_exchange.md) |
| A daemon whose standard error is unread blocks | Read `stderr.rs` | Already fixed: one thread writes, and a line that finds no room is dropped |
| After a freeze, orders and quotes are still `open` | Tested for orders | [Fixed](../bugs/orders_open_after_freeze.md) |
| The rerun of a cancel says `failed` | Reproduced | [Fixed](../bugs/cancel_rerun_says_failed.md) |
| An immediate order stayed 504 for over 60 blocks | Read, and not reproduced | A rerun now [ends the doubt](../bugs/order_ended_by_lying_gateway.md) if the operator takes a move. Otherwise it lasts until the order expires |
| Not tried: a lying exchange | Models tried it | Several bugs, all fixed but [one](../bugs/hard_cancel_trusts_note.md) and [known 38](../bugs/known-38-false-exchange-learns-key.md) |
| Not tried: skewed clocks, and a full disk under the daemon | Each has a script | Already fixed, for [clocks](../bugs/orders_expire_on_failover.md) and for [the disk](../bugs/daemon_deaf_after_full_disk.md) |
| Not tried: a record past 4,096 fills, and lossy links | A model ran 10,868 fills, and 1,200 commands | They held, but for the cancel's rerun |
| Not tried: a trader's limit on links, and what others see of a book | Read `admit` and `Audience` | Not there. Every query but the best prices and the rules goes by the trader's key |
| Not tried: a feed that is 65,536 messages behind | Read `feed.rs` | It is closed, with the advice to reconcile |
| A quote whose ending comes in an answer, and not as an event, is not refilled | Read `hear` | So it is, as after a broken stream. The feed tells of the end with its true cause. Not changed |
| An immediate order is held to the least value at its limit, and can trade for less | Read `place` | So it is. The rule is on orders, and a fill may be of any size |
| `POST /orders` ignores `expires` beside `ioc` | Read `place_anew` | So it is, as the manual says that an immediate order expires after two minutes |
| Setting 4,096 quotes after a restart took ten times as long | Not followed | It is a matter of speed |
