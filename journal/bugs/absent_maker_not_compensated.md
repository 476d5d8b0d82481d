# A maker that was offline is paid for only one broken fill

A model found it on real processes, in 0.5.0. Open, and no fix has been tried.

**How it showed.** A freeze broke three fills of one order. Its maker challenged each receipt with success, and got 500 FEE of 1,500.

**Cause, traced by reading.** The wallet claims only for notes that a final batch made. Each later fill spends a step that never settled, so it is passed over in silence.

**Test.** `tests/repro/absent_maker_not_compensated.py`, which is expected to fail.
