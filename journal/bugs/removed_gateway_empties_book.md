# A gateway that stays away can empty an intact book at the exchange's start

A model found it on real processes at 6509d22. The exchange restarted on its own disks, one gateway was removed or 25 s late, and the others were new or had stopped 7 s before the exchange. After 15 s every order ended as `restored`.

**Cause.** The silent gateway may be the only one that [knows of a rollback](rollback_with_gateway_away.md), so the exchange takes the safe side. `cluster remove` left a gateway in the exchanges' lists for ever.

**Open.** `cluster remove` now takes it out of each `node.toml` in the cluster's directory, unless it is the last there. Members on other machines need that edit too. For a gateway that is only away, the exchange cannot tell this case from a rollback, and to keep the book would revive cancelled orders.

**Test.** `a_retired_node_is_shut_out_for_good_and_only_the_governor_hands_out_keys` checks the list. `tests/repro/removed_gateway_empties_book.py` is expected to fail.

**Since the order table.** An exchange keeps nothing on disk, and the sequencers' log holds every order and cancel. `tests/repro/removed_gateway_empties_book.py` restarts the exchange with every gateway dead, and is no longer expected to fail.
