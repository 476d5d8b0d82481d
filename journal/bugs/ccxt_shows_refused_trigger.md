# A refused CCXT call changed the trigger that another order showed

A model found this in the fix of rounded triggers, before its release. A stop at 1800 was shown at 1950 after a refused call had used its `clientOrderId` again.

**Cause.** The trigger as it was asked for was remembered by the request id, before the call was checked or sent.

**Fix.** It is remembered by the order's id, once the wallet has taken the order, and never replaced.

**Cost.** A stop whose answer has not arrived shows its rounded trigger.

**Test.** `tests/repro/ccxt_shows_refused_trigger.py`.
