# At the highest fee, one order burns hundreds of fees

A model found it on real processes, in 0.5.0. Open, and no fix has been tried.

**How it showed.** One `buy` spent over 430 of a wallet's 500 fees on moves, and in two of three runs bought nothing.

**Cause, traced by reading.** A move carries the fees for fills within its own fee, which is capped, so the order's note gets none. Each row ends for lack of fees, and the desk makes another move until the deadline.

**Test.** `tests/repro/high_fee_burns_funds.py`, which is expected to fail.
