# Reading a forgotten order blamed a request id

Found by a model.

**How it showed.** `orders ID` failed with `request_id_reused` for an order that another folder had placed, and that had ended over a minute before. A daemon answered 503, which invites a repeat.

**Cause.** Reads shared one error with a repeat of the request that placed the order.

**Fix.** A read by the order's id is refused as `order_ended`. A read by request id keeps the old code, because a bot that is told of no order may place it again.

**Tests.** The second check of `tests/repro/ended_order_has_no_terms.py`.

**Why the terms cannot be shown.** After a minute the log keeps 16 bytes of an ended id, and an order that never traded has left nothing on the ledger. So only the folders that saw it have its terms.
The sequencers would have to keep every trader's terms for 2^29 ids, which is some tens of gigabytes that they now forget on purpose. The first check of that script is expected to fail.
