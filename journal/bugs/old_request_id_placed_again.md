# Another folder placed an order again under a request id from before the upgrade

A model found it by reading.

**Cause.** Release 0.4.0 took an order's id from its request id and terms, and the first link of each chain posted a tag of that id. The desk derives ids in another way, and read only its own tags.

**Fix.** A wallet lists the old tags in its history once, after it has first caught up. An order with a request id is also given the ids that 0.4.0 would have chosen. If one of those has
traded, the wallet rebuilds that order from its fills, and answers `done` and `repeated`. A wallet with no old tags pays nothing for this.

**Test.** `tests/repro/upgrade_of_two_folders.py`, for a converted and a restored folder. It needs a build of 0.4.0.

**What cannot be fixed.** An old order that never traded left no trace but at its exchange, and the upgrade has ended it. Another folder places it anew, as it does
[any order that the sequencers have forgotten](copied_folder_orders_again.md). If the first folder also runs `--place-again`, both stand.
