# A restored exchange revives cancelled orders

A model saw it on 0.2.0.

**How it showed.** An order was cancelled, the exchange went back to a copy of its disk or on with `trust_disk`, and the order filled.

**Cause.** Nothing in a log tells that it has lost its end.

**Fix.** A file in the data directory holds its own inode number and time of creation, which no copy keeps. A member whose file does not fit, and which leads before it has applied another leader's entry, ends every order in its first entry, unless [most members have their originals](one_copy_ends_orders.md). The engine also does so when the log's reign has changed, which only `trust_disk` brings about.

**Tests.** `restored_exchange_revives_order.py` and `vouched_exchange_revives_order.py`, and tests in `original.rs` and `tests/sweeps.rs`.

**Cost.** A lone member that is moved by copying loses its resting orders, though the copy is whole.

A snapshot of a whole file system keeps inodes, and a copy from an earlier release has no mark. [The gateways tell of those](rolled_back_exchange_revives_order.md).
The copy's market rules come back with it.

| Option | Why not |
|---|---|
| End every order whenever all members have been down | A power cut would empty the book |

**Since the order table.** An exchange keeps nothing on disk, and the sequencers' log holds every order and cancel. So `restored_exchange_revives_order.py` and `vouched_exchange_revives_order.py` lost their triggers and were deleted. `tests/repro/rolled_back_exchange_revives_order.py`, `tests/repro/rollback_unheard_by_gateways.py` and `tests/repro/two_backups_and_lagging_member.py` check the promise.

`tests/repro/backup_revives_order.py` takes the sequencers, which now hold the orders, back past a cancel.
