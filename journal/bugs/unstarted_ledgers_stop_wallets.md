# Ledger replicas that were added and not started stopped wallets

**Found by.** A model that tested 0.5.0 on real processes.

**How it showed.** A wallet with the new list wanted two answers of three from a ledger that had one replica.

**Cause.** A wallet left out a silent replica only if the group called it a newcomer, and the group had not heard of these.

**Fix.** If the wallet has an address for every member that a replica lists, it takes its other addresses for newcomers. A lying replica gains nothing, as it could already call a silent one a newcomer.

**Tests.** The script, and a test in `crates/rpc/src/follower.rs`.

**Rejected.** Having `cluster add` tell the group. A replica that rebooted would then wait for members that had never started.
