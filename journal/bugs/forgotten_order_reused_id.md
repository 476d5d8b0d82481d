# Reading a forgotten order blamed a request id

Found by a model.

**How it showed.** `orders ID` failed with `request_id_reused` for an order that another folder had placed, and that had ended over a minute before. A daemon answered 503, which invites a repeat.

**Cause.** Reads shared one error with a repeat of the request that placed the order.

**Fix.** A read by the order's id is refused as `order_ended`. A read by request id keeps the old code, because a bot that is told of no order may place it again.

**Tests.** The second check of `tests/repro/ended_order_has_no_terms.py`.

**The terms.** They could not be shown, as the log kept only 16 bytes of an ended id. From format level 2 on, [it keeps the final row](late_replace_repeat_unknown.md), and the script's first check passes too.
