# A restored folder showed too large an amount

A model found it on real processes. A purchase of 150 filled 150 times, and its repeat in a restored folder showed an `amount` of 167.

**Cause.** A row pays for 64 fills, so that order had several rows. The desk works an order's amount out as its last row's size plus all fills that are not that row's. It counted
only one row's fills apart, and took the row whose fill it had found last for the latest. But rows stand on different notes, and a folder that catches up follows those side by side.
An order that still rested could have been signed anew for the wrong amount.

**Fix.** Each row's count is filed when the desk turns to another row, and taken up again when it turns back. So fills can be found, and taken back, in any order.
A folder that reads another's row which ran out of fees also asks for the next row, before it calls the order ended.

**Dropped.** Taking the row's fills from the log's count: that and the checked fills are of different moments. Keeping every row's count in the order: a quote can have 60,000 rows.

**Tests.** `a_restored_folder_shows_the_amount_of_an_order_that_has_filled_in_several_rows` in `crates/order-sim`.
With the filed counts ignored, it shows 172 for 150. It also checks the repeat's `created_at`, which was the time of the repeat.
