# A gateway forgot a receipt that it had looked up

**Found by.** A model that tested 0.5.0 on real processes.

**How it showed.** A client got its receipt from `Lookup`, which a follower answered. After a restore, a rival spend got one through the same gateway.

**Cause.** A gateway noted only the receipts on its stream from the leader.

**Fix.** It also notes the latest receipt of each look-up.

**Tests.** The script.
