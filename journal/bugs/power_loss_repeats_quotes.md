# After a loss of power, the repeat of a `POST /quotes` counted as a new call

It is what remained of [an earlier bug](unsaved_move_sells_twice.md), whose fix outlasted a killed process but not the machine.

**Cause.** Only the folder knows the request id of a call that sets quotes. A setting went out once its record was written, and could trade before that was synced.

**Fix.** The desk holds a setting back until its record is synced, in the queue that already held its reports. The host's own queue for written records is gone, and the
simulation now runs the real rule. A cancel waits for nothing.

**Test.** `a_setting_trades_only_once_no_loss_of_power_can_take_its_request_id` in `crates/order-sim`.

**Cost.** A new price reaches the book one sync later. Calls share syncs, so the rate does not depend on the disk.

**What would not do.** After an unclean start the daemon cannot tell a lost id from a new one, so it could only refuse both. The log could remember the ids, but a repricing
never reaches the log, which is what makes it cheap.
