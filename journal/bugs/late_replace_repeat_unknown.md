# Another folder's late repeat of a `replace` stays unknown

A model found it on real processes, in 0.6.0-dev, and seed 9101 of the load met it too. It takes plain use on two devices, and breaks W4, W21 and A3. `docs/spec/catching-up.md` says that a replacement can be found for ever once it has traded.

**How it showed.** A laptop replaced an order, and the new one filled. The phone, which had seen neither, repeated that request id 70 s later. It was `unknown` every time, and was told to run it again. A daemon's caller is told to repeat such a call, so a standby bot would never stop.

**Cause, traced by reading.** The log confirms the request by its tag, but has dropped both rows. `replacement_of_ended` in `crates/desk/src/desk/placing.rs` needs the old order in this folder's history, so the order has no terms. `Trader::placed` in `crates/wallet/src/trader/ordering.rs` then turns `done` into an error, which `outcome` calls `unknown`. The fix for `killed_replace_stays_unknown.md` covers only a folder that knew the old order.

**Fix.** The root is that the log dropped an ended order's terms after a minute. From format level 2 on, the table hands each final row to [a second store](../../docs/spec/storage.md#ids-of-ended-orders) as it drops it, and answers with that row for as long as it knows the id.
So a late repeat takes the same path as a prompt one, and no message changed. The row is masked with a hash of its trader and id, as the store's files are not encrypted.

A rebuild can take back fills that a kept row still counts. So a desk does not wait for the fills of a row that ended over a minute ago, and makes one round in their place, as it did before.

**Cost.** An order takes 316 more bytes on each sequencer's disk, and two full generations take 340 GB beside the ids' 52. A replica that joins has to fetch them. The table encodes and masks one row for each order, and that time has not been measured.
A stolen sequencer that knows a trader's key and an order's id can read that order for hours, and not for a minute. A wallet of 0.5.0 that reads a row whose fills a rebuild took back shows it as `unknown`.

**What was weighed.** An answer of `done` with no terms would have needed a new kind of order in every client, and the command cannot even parse `--price` without the old order's market. Keeping only the terms would have needed a new message, which wallets of 0.5.0 cannot read.

**What is left.** Orders that left the table below format level 2 have no row.

**Test.** `late_replace_repeat_unknown.py` and `final_rows_survive.py`. The simulator has `a_folder_that_never_saw_them_learns_the_terms_of_orders_that_ended_long_ago`, and the table has `m6_a_final_row_is_kept_only_from_the_second_level_and_no_other_exchange_sees_it`.
