# Cold parts of a history that was given up

A language model designed and tested this.

## The problem

A part on a cold disk is named by its file and offset, which a given-up history shares with the one that follows it. That showed in two ways.

- **Parts with no link.** A restore replaces the archive directory and leaves the cold disks. The mover then met a different part of the same name, refused to replace it, and never moved that part, so the archive's own disk filled. After a disk got a new path, a link could also be mended to the old part.
- **Links to old parts.** Release 0.5.0 [kept its links](bugs/given_up_cold_parts_served.md) when it discarded its state, and an upgrade did not remove them. A copy of the archive directory without its cold disks does the same.

## Parts with no link

Deleting the old part is simplest, and was rejected. Nothing shows that it is unused: a restore that is rehearsed on the same machine has the same mark as the live replica, and an operator may go back to the data that was moved away.
So the new part gets its hash as a suffix, and a link is mended only to a file of the name that it had. The price is the old parts' room, until the operator deletes them.

## Links to old parts

A record's checksum is in its `.index` file, so the daily check already mends old data beside a new index. Only an old index beside old data passes.

| Option | Why it lost |
|---|---|
| Compare each part with the file that it came from | That has a hole by then |
| Compare it with the other replicas' | Two of three may have old parts, and would outvote the sound one |
| Distrust a link that is older than its file | Every `cp -a` makes one |
| **Replay the archive up to the replica's own final header** | Chosen. The header is in the snapshot, and binds all else |

The replay skips proofs, and runs in the background, once in each reign, and only if part of an index has been moved. With the default `keep_mib` that takes 268 million records.
A replica that fails it stops, and does not discard its data by itself, as a majority that did so at once would leave the operator no choice of disks. Until the replay reaches an old part, the replica can still serve that.

**Tests.** `parts_of_a_given_up_history_hold_up_no_move_and_stop_a_replica_that_links_to_them` and `another_file_s_part_of_the_same_name_is_never_replaced`.
