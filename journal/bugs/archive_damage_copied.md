# A flipped bit in the ledger's archive was copied until no sound replica was left

Found by two models, testing the released code on real processes.

**How it showed.** One bit flipped in an old transaction on the leader. Each follower later got a new disk, copied the bit and reported ready. `veil audit` then failed for good.

**Cause.** A transfer checked the snapshot's own files by their hashes, and the growing files not at all. Nothing read old records unless a client asked for them.

**Fix.** A machine now supplies an `Inspector`, which says where its growing files are damaged. The receiver runs it over the files as they would be after the install. For damage
it fetches each other member's bytes in turn, has the inspector look at the files with those in place, and writes them only if they pass. The same code scrubs a member's own files:
after a start, daily, when a receiver has met damage, and after lost cold parts were fetched.

**Tests.** `damage_on_the_leader_reaches_no_member_that_is_refilled_and_is_mended`, and `tests/repro/archive_damage_copied.py`.

**Cost.** A receiver reads what it was sent once more before it installs it. The scrub takes a tenth of a thread while it runs. A replica that was sent damage waits while the only
sound copy is on a member that is down.

**Not chosen.** Hashes of the growing files in the manifest would miss what rots before the snapshot is taken. Rejecting the transfer would send terabytes again for one bit.
Refusing for ever a record that every member has lost would keep new replicas out, so that case is logged and taken.
