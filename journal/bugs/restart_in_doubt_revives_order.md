# A restart during the wait for a silent gateway revived a cancelled order

Two models found it by reading, and showed it on real processes at 6509d22. An exchange went back to a snapshot, the only gateway that knew was dead, and the exchange restarted within its 15 s of doubt.

**Cause.** The first leader gave a fresh mark to a gateway that had been out of touch. The next took that mark as proof that the gateway had been in touch until the log's end.

**Fix.** While the log is in doubt, such a gateway gets a mark that is sealed under another context. That shows a later rollback, and vouches for nothing.

**Test.** `restart_in_doubt_revives_order.py` and `snapshot_in_doubt_revives_order.py`. The first shares `fills` with `exchange_starts_with_dead_gateway.py`.

**Cost.** None.

**What failed.** The first fix left the time out of such a mark. Another model then took a snapshot during the doubt, cancelled an order and went back. The mark had that snapshot's run, so the order sold.

**Since the order table.** An exchange keeps nothing on disk, and the sequencers' log holds every order and cancel. So `restart_in_doubt_revives_order.py`, `snapshot_in_doubt_revives_order.py` and `exchange_starts_with_dead_gateway.py` lost their triggers and were deleted. `tests/repro/rolled_back_exchange_revives_order.py`, `tests/repro/rollback_unheard_by_gateways.py` and `tests/repro/removed_gateway_empties_book.py` check the promise.
