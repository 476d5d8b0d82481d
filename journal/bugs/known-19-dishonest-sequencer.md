# A receipt rested on one follower's word that the signatures were good

Found by a model that read the code.

**How it would show.** An action with a false signature gets a receipt. No proof can cover it, and every later batch waits behind it.

**Cause.** In heavy traffic the followers took turns at checking signatures, and the leader believed them.

**Fix.** The leader checks every signature itself. A follower's report now says only that it has the parcel.

**Tests.** `an_unsigned_action_does_not_pass_whatever_the_followers_report`, and `a_forged_parcel_that_every_follower_reports_is_not_taken_and_a_broadcast_that_is_withheld_loses_nothing`.

**Cost.** Above 18,000 actions a second, the leader needs the cores that the followers spent on signatures. That was not measured, and the recorded run at 50,000 a second is from before.

**What remains.** A stolen sequencer needs no false word: it has the receipt key, and can win an election. Raft tolerates members that fail, and not members that lie. A fix needs receipts that a
majority signs after each has checked, which is a new receipt format and new ledger rules. In a group of three [even that fails](known-2-one-machine-holds-both-keys.md).
`a_stolen_leader_that_logs_an_unsigned_action_does_not_stop_settlement` is expected to fail. It hands an honest replica the log entry of such a leader, as real processes would take a sequencer that was changed.
