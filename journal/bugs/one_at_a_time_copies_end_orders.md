# Copying an exchange's members one at a time ended every order

A model found it on real processes at 6509d22. Each member was stopped, copied and started, and the next waited for its `/ready`. With a dead gateway, `veil cluster restart` likewise stopped all matching for 15 s.

**Cause.** A member was ready up to a second before it had applied an entry of a serving leader. If it came to lead in that second, it acted as after a start of the whole group.

**Fix.** A member whose book has orders is ready only once it has applied such an entry.

**Test.** `one_at_a_time_copies_end_orders.py`. Without the fix it fails only if an election goes the wrong way.

**Cost.** A member is ready up to a second later.

**Since the order table.** An exchange keeps nothing on disk, and the sequencers' log holds every order and cancel. So `one_at_a_time_copies_end_orders.py` lost its trigger and was deleted. `tests/repro/one_copy_ends_orders.py` checks the promise.
