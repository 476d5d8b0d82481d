# A small rise of the fee leaves offers open

A model found it on real processes, in 0.5.0.

**How it showed.** After a rise from 0.0008 to 0.0009, an earlier offer was taken, although a rise should end it.

**Cause, traced by reading.** The maker's half is the same under both fees.

**Fix.** Where the halves are equal, the gateway compares each later fee with the one at the offer's date.

**Test.** `tests/repro/small_fee_rise_keeps_offers.py`.
