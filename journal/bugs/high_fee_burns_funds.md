# At the highest fee, one order burns hundreds of fees

A model found it on real processes, in 0.5.0.

**How it showed.** One `buy` spent over 430 of a wallet's 500 fees on moves, and in two of three runs bought nothing.

**Cause, traced by reading.** A move carries the fees for fills within its own fee, which is capped, so the order's note gets none. Each row ends for lack of fees, and the desk makes another move until the deadline.

**Fix.** Fees that do not fit under the cap travel as funds. A new order then gets a note with just its fees first, which its funds join.

**Cost.** That is one more move, and only at fees above a third of the highest.

**Test.** `tests/repro/high_fee_burns_funds.py`.
