# `orders --place-again` brought back an order that another device had cancelled

A model found it by reading. **It is fixed wherever any evidence of the cancel can reach the folder, and one case has none.**

**Cause.** Under release 0.4.0 a cancel was known to the old exchange and to the device that sent it. The folder that had placed the order still listed it as open.

**Fix.**

- An old order whose note has been spent in another way than by its own fills ends as `note_spent`, and is not placed again. That covers a hard cancel, and any later use of the funds.
- When a folder is converted, it has the log bar the id under which each order that it knows as cancelled or replaced would be placed again. So does a later `cancel ID` of an old
  order that it knows. The first folder meets that bar, and marks its order as cancelled.

**Test.** `tests/repro/upgrade_of_two_folders.py`, which needs a build of 0.4.0.

**What cannot be fixed.** If the cancel spent nothing, and its device has run no command since the upgrade, the first folder's files, the ledger and the log are the same as
without the cancel. No wallet can tell those two pasts apart, so it must act alike in both. Never acting would take the command away from everyone. It places only what its owner
asks for, lists each order, and says that it cannot know of such a cancel.

The old exchange's log has the fact. Carrying it over would need the deleted reader of that log and its engine, and would rest on an exchange's unsigned word.
