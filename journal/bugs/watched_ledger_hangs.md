# The test of a watched ledger hung unless the first replica led

A model saw it hang for 20 minutes in a run of all tests.

**Cause.** The test gave the sequencer one address of the ledger, which was a proxy for the first replica. A node sends its posts to the leader itself, so none was taken while another replica led.

**Fix.** The test has a proxy for each replica, and all of them record into one set. Its assertions are the same.

**Test.** `no_look_up_for_a_wallet_names_a_batch_to_the_ledger_and_a_lost_copy_comes_back`.

**Not fixed.** A sequencer that knows only a follower's address reports a backlog, and does not name that cause.
