# A malformed write was told to try again

**Found by** a model, which ran the ledger's tests on crowded cores. `malformed_and_extreme_requests_are_answered_and_harm_nothing` got `Unavailable` in place of `InvalidArgument`.

**Cause.** A follower passed transactions and admin orders on to the leader before it decoded them. So the answer to a malformed one depended on whether the leader could be reached.

**Fix.** Every replica decodes them first. That test is unchanged, and shows the bug only during an election.

**Cost.** A write that is passed on is decoded twice.
