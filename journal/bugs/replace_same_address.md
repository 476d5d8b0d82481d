# A replica that was replaced at its own address kept its certificate

**Found by.** A model that did not write the code, on real processes.

**How it showed.** A lost machine's successor had the same name. `cluster replace` said that the old certificate would be revoked, and it went on working.

**Cause.** The command took an unchanged address for a second run, and issued nothing.

**Fix.** Every run issues a certificate. The folder holds the revocations of all earlier ones, so a second run does no harm.

**Tests.** The script `replace_same_address`, and `a_moved_replica_gets_a_new_certificate_and_the_revocations_of_all_its_earlier_ones`.

**Cost.** None.
