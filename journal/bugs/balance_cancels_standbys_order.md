# `balance` cancelled the order that another folder had placed under the same request id

A model found it by reading [a new fix](copied_folder_orders_again.md), and showed it on the real programs.

**Cause.** A wallet cancelled any listed order that it knew as rejected. That was safe while ids were random, but two folders now choose the same one.

**Fix.** It shows such an order as open, and cancels only those that its owner had ended.

**Tests.** `tests/repro/balance_cancels_standbys_order.py`.

**Cost.** If a dishonest exchange rejects an order and then lists it, its owner has to cancel it.

**Since the order table.** An exchange calls no gateway. `tests/repro/balance_cancels_standbys_order.py` pauses the prover to have the first run put off.

On the new order path an operator's refusal bars the request id in the log, so the standby cannot place that order. The script now checks that, and then loses another order on its way. A model that had not written the change found that weaker, since a killed command saves nothing of such an order.

The bug came back by [another trigger](undecided_order_cancels_standbys.md), which is now fixed too.
