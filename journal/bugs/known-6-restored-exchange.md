# A restored exchange revives cancelled orders

A model saw it on 0.2.0. A script now shows it.

**Cause.** An exchange whose members all go back to a copy cannot tell that from a restart.

**Open.** No fix was tried. It needs state outside the exchange. Under `trust_disk` the book could be dropped.

**Test.** `tests/repro/restored_exchange_revives_order.py` is expected to fail.
