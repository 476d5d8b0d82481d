# The rerun of a `replace` placed its order after a cancel

A model found it by reading. A script showed it.

**How it showed.** `replace` died just after spending the old note. The old order ended 30 s later, with its [pause](replace_with_move.md). The rerun then placed the new one, whatever had been cancelled.

**Cause.** With the old order gone, the wallet sent an ordinary placement.

**Fix.** It always sends a replacement. The exchange remembers each order whose pause ran out. If that ends for its spent note, it can be replaced once, with its old deadline, until a cancel of its id, a sweep or a restore.
A cancel in the same directory also stops the rerun without the exchange.

A model later read two more faults there, and the script showed both. `revoke --all` did not stop the rerun, and now sweeps each exchange that answers, as `cancel --all` does.
And after a late replacement the old order was shown as `cancelled`. The exchange and the wallet now record it as `replaced`.

**Tests.** `tests/repro/replace_rerun_after_cancel.py` and `an_order_whose_note_was_spent_in_a_pause_can_be_replaced_once_until_a_cancel_or_its_deadline`.

**Cost.** Until the rerun no order rests, as the old note is spent and nothing is signed on the new one. The rerun of such a `replace` from before the upgrade is refused.

**Not taken.** The order could stay paused until its deadline, but would be shown as open for a day with no way to trade.

**Since the order table.** A replacement and its move are one command of the log, which takes both or neither. `tests/repro/replace_rerun_after_cancel.py` holds that command on its way, and delivers it after the cancel.
