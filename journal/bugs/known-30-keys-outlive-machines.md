# A moved replica's old certificate went on working

**Found by.** A model, by reading.

**How it showed.** After `cluster replace`, the old machine's files could still call the sequencers in the replica's role.

**Cause.** The move copied the certificate, so it could not be revoked without the new machine's.

**Fix.** `cluster replace` issues a new one, and leaves signed revocations of all the earlier ones in the folder. The replica sends them to the ledger once it has caught up.
Under the fourth rules such a decree is good at any revision of the charter.

A prover on another machine takes no calls, so `rotate-key authority` still cannot renew its certificate, and now says so. That gives a thief of the authority nothing, and `cluster remove` revokes it.

**Tests.** The script `moved_replica_certificate`, `a_moved_replica_gets_a_new_certificate_and_the_revocations_of_all_its_earlier_ones`, and `d1_only_a_revocation_outlasts_its_revision_and_only_once_and_under_the_fourth_rules`.

**Cost.** A move needs two of the governor's keys.

**What the first version broke.** A model found both on real processes. An old machine that woke after the revocation never learned of its move, as its group refused it. Every replica now
reads the charter with no certificate every 5 s, and stops if its own is revoked (`moved_machine_runs_on`). And the command signed with the newest keys in the files, which after an interrupted rotation
do not govern. It now asks the ledger, and warns if that does not answer (`move_after_failed_governor_rotation`).

It also [revoked too early](undone_move_revokes.md), and [not at all at the same address](replace_same_address.md). And [provers never heard](provers_miss_revocations.md).

**Rejected.** Revoking in the command itself. It cuts a working member off before its successor exists, turns a mistyped move into an outage, and needs a ledger that the move may be meant to bring back.
