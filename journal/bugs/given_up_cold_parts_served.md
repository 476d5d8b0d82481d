# A ledger replica served cold parts of a history that was given up

**Found by.** A model, on real processes of 0.5.0.

**How it showed.** A replica returned after `trust-disk` on an older copy. Once it led, one deposit made the sequencers refuse all trades.

**Cause.** Discarding its state left the links to its cold parts, and reads prefer a link.

**Fix.** Discarding deletes the links and their copies, and a move that was under way cannot add one afterwards. Reading found two more ways for bytes of the old history to get into the new one.

- The staged tail of a snapshot transfer was resumed under any leader. A member now drops it when it joins a later reign. One that is still running discards its data when that reign offers it a snapshot.
- A member that had not rejoined lent bytes of its archive to those that mended theirs. It now refuses.

**Tests.** The script, two tests in `crates/disk/src/tiered.rs`, and one in `crates/replication/tests/group/snapshots.rs`.

**Cost.** A replica that discards a damaged state writes its cold parts again. A copy on a disk that is unmounted at that time stays, and the log later asks for it to be deleted.
