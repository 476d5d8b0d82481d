# A rolled-back local cluster loses its maker

A model found it on real processes, in 0.6.0-dev.

**Promise.** H1, and docs/upgrading.md step 4: "To roll back, repeat step 2 with the old program."

**How it showed.** A local cluster of 0.5.0 with `--maker` was upgraded with `cluster restart`, and rolled back in the same way at format level 1. The next `cluster up` of 0.5.0 hung for over two minutes. The maker stayed `funding` and never quoted, and its log said that `maker/wallet/desk-…` is damaged. No funds or receipts were lost.

**Cause.** Since 83a07a92, `rolling` in `crates/cli/src/cluster/restart.rs` restarted the maker with the new program in step 2. The maker is a wallet, and 0.5.0 cannot read a folder that this release has traded from. The `cluster restart` of 0.5.0 leaves the maker running, so the harm shows only at the next start.

**Fix.** `cluster restart` leaves the maker alone until the cluster is at the newest level. `raise-formats` and `operator upgrade` restart it when they raise the level, as there is no way back from that anyway.

**Cost.** Those commands wait until the maker quotes again. If one is killed between its two steps, the maker keeps the old program until the next `cluster restart`.

**Tests.** `tests/repro/rollback_strands_maker.py`, which takes `VEIL_OLD`.
