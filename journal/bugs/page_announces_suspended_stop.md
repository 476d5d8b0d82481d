# The page did not announce suspended orders

A model found this in 0.7.0. After a power cut the page said Live, and only the list of open orders showed that a stop could not fire.

**Cause.** No banner looked at the orders.

**Fix.** The first banner counts the suspended orders.

**Test.** `tests/repro/page_announces_suspended_stop.py`.
