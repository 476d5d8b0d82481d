# A maker that was offline is paid for only one broken fill

A model found it on real processes, in 0.5.0.

**How it showed.** A freeze broke three fills of one order. Its maker challenged each receipt with success, and got 500 FEE of 1,500.

**Cause, traced by reading.** The wallet claims only for notes that a final batch made. Each later fill spends a step that never settled, so it is passed over in silence.

**Fix.** A claim needs only a line's key and a step, and no balances. So the wallet searches the next 65,536 steps of each line that its notes were on or could begin, including notes that its own broken moves made.

**Cost.** A stranger's receipt takes the whole search.

**Test.** `tests/repro/absent_maker_not_compensated.py`.
