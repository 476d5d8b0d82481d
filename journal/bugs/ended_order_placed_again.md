# A request id placed its order again after a rise of the fee or `revoke --all`

A model found it by reading [a new fix](copied_folder_orders_again.md), and showed it on the real programs.

**Cause.** Another folder took an order that had ended as `note_spent` or `fee_raised`, with no fill, for one that had been turned away on arrival.

**Fix.** Resting orders end in those ways too, so such an order counts as the request's.

**Tests.** `tests/repro/ended_order_placed_again.py`.

**Cost.** One that did end so on arrival is reported as done and ended, and is not tried again.

**Since the order table.** A resting order pays no fee. `tests/repro/ended_order_placed_again.py` ends its second order by expiry.
