# A repeat from another folder gives an ended order terms of its own

A model found it in seed 9102 of the load, and then showed it with a script, in 0.6.0-dev. It takes plain use on two devices, and breaks W3, W21 and E3 as they are reported.

**How it showed.** A market order bought at 2000 with a limit of 2010. A second folder repeated its request id 70 s later, when the ask was 1500. It said `done`, with the limit 1507.5, a fill at 2000, and a `created_at` after that fill. `orders ID` then showed the same, so the order seems to have broken its limit. In the load, the first folder did this after its command had been killed. Likewise, a `sell all` of 7 that filled 3 was repeated with the amount 3.

**Cause, traced by reading.** `order_to_place` in `crates/desk/src/desk/placing.rs` makes the repeat's terms from today's prices and clock. The log has dropped the row, and `see_remembered_end` in `crates/desk/src/order/transitions.rs` keeps those terms as the order's, because the request's tag matches. That tag covers the slippage and the lifetime, but not the price and times that came from them.

**Fix.** An order that is known only by its fills or its remembered end has no time of placing. If it was at the market, it has no `limit` either.

**Cost.** An order's `limit` can now be null in the API.

**What is left.** The repeat of a `sell all` still gives what was sold as its amount, and an order's expiry still counts from the repeat.

**Tests.** `tests/repro/repeat_invents_limit.py`, and `a_late_repeat_of_a_market_order_makes_up_no_limit_and_no_time`.
