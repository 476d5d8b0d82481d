# A ledger replica kept the index of a chain that was given up

**Found by.** A model that tested 0.5.0 on real processes.

**How it showed.** It discarded its data and copied the group's, but gave wrong roots and histories, and a wallet that asked only it paid twice.

**Cause.** The index was opened on the old archive, and then grown over the new one.

**Fix.** The index is opened only once the replica has caught up, and is made anew unless its last tally is that of the batch in the archive.

**Tests.** The script.

**Cost.** A replica that catches up begins to index later.

**An index that 0.5.0 left.** It may already have grown over another chain, which its last tally does not show. So the index has a new version, and each replica makes it again once after the upgrade. Until then, wallets ask other replicas or read every batch.
