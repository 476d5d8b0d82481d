# A starting sequencer's old height ended resting orders

Found by a model, testing the released code on real processes.

**How it showed.** After a cut of the fee and a loss of power, an order ended because "the fee has risen".

**Cause.** The exchange took the fee at the height of any sequencer's status, and one that is starting has that of its snapshot.

**Fix.** Only a leader's status counts, and the height never goes back.

**Tests.** `tests/repro/stale_height_ends_orders.py`.

**Cost.** None.

**Since the order table.** A break of the sequencers suspends orders. `tests/repro/stale_height_ends_orders.py` resumes them.
