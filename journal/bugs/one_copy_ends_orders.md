# One member on a copy ended every order

Found by a model that tried to break [the fix for restored exchanges](known-6-restored-exchange.md), which had caused it.

**How it showed.** All three members started together, one of them from a whole copy of its data. Whenever that one was elected, every order ended as `restored`.

**Cause.** It looked only at its own directory.

**Fix.** Each member says in its greeting whether its disk is the original. If a majority do, the log has lost nothing, and the orders stay.

**Tests.** `tests/repro/one_copy_ends_orders.py`.

**Cost.** A group that does start from copies waits 5 s for those answers.

**Not done.** Handing the lead to any original would revive cancelled orders if that one lagged behind two copies.

**Since the order table.** An exchange keeps nothing on disk, and the sequencers' log holds every order and cancel. `tests/repro/one_copy_ends_orders.py` moves the members to empty machines, and also checks the orders' places.
