# A founder whose whole folder went back led the group that it once was

A model reasoned this when it wrote [resizing](../resizing.md#what-is-left).

**Cause.** A replica keeps its roster twice, and both copies are in its folder. With a folder from before its group grew, a founder knew of no other member. It listened for two seconds, and then led alone. If the others were down or cut off, it confirmed commands beside their history.

**Fix.** The [memo](../resuming.md) in the machine's memory now keeps how many machines have had each taken seat. A member whose roster lacks one of those waits until a later member calls it, or until the operator runs `veil cluster trust-disk`.

**Tests.** `a_founder_whose_whole_folder_is_from_when_it_was_alone_waits_for_the_newcomers`, `the_operator_can_give_up_the_members_that_an_old_folder_does_not_name`, and those in `tenancy.rs`.

| Considered | Why it was dropped |
|---|---|
| A third copy of the whole roster in memory | `veil cluster restore` founds a new group, whose roster counts as older than any other. The copy would bring the lost members back. The note that was built has a reign, and lapses in a later one |
| Any lone member whose memo shows an old disk waits | Every restore of a lone replica would need `trust-disk`, although no other member can have gone on |
| A file on the disk, outside the folder | A node may write only to its folder, and an image of the machine takes such a file back too |

**What remains.** A reboot erases the memo, and a replica with an empty `data` does not read it. That is [a limit](../limits-going-back.md#a-whole-folder-and-a-reboot).
