# Freqtrade counted on a suspended stop

A model found this in 0.7.0. After a power cut the bid fell through its stop, and nothing was sold.

**Cause.** A suspended order was `open`, and CCXT has no call that resumes one.

**Fix.** Lists and streams call it `suspended`. That alone would not do, as freqtrade neither replaces nor times out an order with a status that it does not know. So `fetch_order` cancels it, unless `cancelSuspended` is false. The order loses its place in the queue.

**Test.** `tests/repro/freqtrade_stop_suspended.py`.
