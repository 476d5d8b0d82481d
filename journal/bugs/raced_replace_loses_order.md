# A refused `replace` lost the old order if another device spent meanwhile

**Found by.** A model, on real processes.

**How it showed.** A replacement paused the old order and merged its note. Another device withdrew before the new order arrived. `replace` was `refused`, and said that the old order was off the book, though there were funds to put it back.

**Cause.** `put_back` did not catch up, so it signed on the note that was spent.

**Fix.** After a refusal that says that a note is spent or in use, it catches up with the operator and the exchanges, and tries up to three times. It signs nothing if the rejected order has traded after all, or if an earlier try still can.

**Test.** `tests/repro/raced_replace_loses_order.py`.

**Cost.** One more catch-up, only after such a race. As before, the old order cannot come back once its 30 s pause has run out, or if the other device has left too little. The error then says so.

**Not chosen.** Asking only the operator could spend the note of the other device's new order. Trying the replacement again on other funds would let an exchange that lied about the first try fill both.

**Since the order table.** A replacement and its move are one command of the log, which takes both or neither. `tests/repro/raced_replace_loses_order.py` holds that command on its way.
