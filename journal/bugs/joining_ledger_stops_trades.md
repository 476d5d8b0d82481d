# A ledger replica with no vote stopped trades

**Found by.** A model that tested 0.5.0 on real processes.

**How it showed.** A newcomer was short of disk, and the ledger refused writes although its only voter had room.

**Cause.** The group's room and its time were taken from every member.

**Fix.** Both come from the voters.

**Tests.** The script.
