# Going on with a majority after a restart

## Problem

[Rejoining](safe-rejoin.md) takes every start for a possible old disk. A model that tried 0.4.0 as an operator found what that costs. With one of three down, a crash of another stopped trading until the first was back.
With two of five down, so did an orderly restart. After a stop of the whole group, as for an upgrade, four of five waited for the fifth.

## What no rule can do

Disks and answers alone are not enough. In a group of three, A runs, C is down and B starts. B may only have crashed. Or B and C confirmed a command while A was cut off, and B's disk is a copy from before. A and B look the same in both cases.
Four of five after a power cut are no better off: a commit may be on the missing member and on two that have since been restored. So some evidence has to outlast a crash and stay out of every backup.

## Options

I built only the last. The others were ruled out by argument.

| Option | Why not |
|---|---|
| Trust a disk that looks whole, and have a command for restored ones | Forgetting that command loses receipts. An old disk must be safe by default |
| Commit the removal of a silent member, or have the others pledge to ignore it | It does nothing for a full stop. And a member that was only cut off could not step in when the next one fails |
| Witnesses of orderly stops in a group of five, and four of five after an orderly full stop | Two more rules, and neither covers a crash |
| Notice a copy by its inode | A snapshot of the file system keeps that |
| **Keep what was promised in the machine's memory** | Chosen. One rule covers crashes, restarts and full stops in groups of any size |

## The rule

After each sync of its log, and before it answers for that, a member writes its vote and last entry to a *memo* in `/dev/shm`. That is one write of 256 bytes to memory. I did not measure it.
At a start, a disk that has all that the memo names has forgotten nothing, so the member is like one that paused, and plain Raft is safe.

That alone is not enough, for two reasons.

- **The member may have run elsewhere.** A folder that is copied to another machine under the same name leaves a memo behind that fits the old disk. So each start without a memo takes a new *incarnation*, which every member that it surveys notes.
  A member resumes only within a majority in which each confirms every other's. Checking only one's own fails in a group of five, where two such machines can confirm each other.
- **A witness may still speak for a copy.** The witness of an [orderly stop](bugs/known-39-restart-beside-a-dead-member.md) relies on every later start asking it. So a member that named one resumes only with it.
  So two of three wait after an orderly stop of all, if the third is a witness. They cannot tell that from a witness that still runs and is cut off.
  I tried to avoid that by naming a witness only when the third had been silent for a minute, and then only when it was down. A model that tried to break those found orderly reboots that 0.4.0 had survived and these did not, so a witness is always named.

## The model

`crates/replication/src/resumption/model.rs` explores every order of restarts, surveys and commits, and calls the real rules. A minority can get any old or empty disk, and can move between two machines. Any member of three can reboot.
It leaves out Raft's own elections and half-done commits, eras, `trust-disk`, and snapshots of memory.

| Group | States | Result |
|---|---|---|
| Three | 194,303 | No commit is lost. One is without the comparison of the disk, without incarnations, or without the witness |
| Five, of which two restart | 1,575,792 | No commit is lost. One is if each member checks only its own incarnation |

My first model counted restarts and kept real lengths. It did not finish three restarts, while the case of two old machines needs five. Naming each incarnation after its machine made the states finite.

**The model found a fault in the rule as I had first written it.** A member whose memo was not confirmed took a new incarnation, but kept what the old memo said of the others. In a group of five it could then confirm another's old machine, ten steps in. It now forgets all of the memo.
The run for five takes minutes, so the tests run it only on request, and otherwise let one member restart.

## Orderly stops, again

Two cases still waited: two of three after `veil cluster down`, and one of the last three of five after an orderly reboot. Three changes cover them.

- A member waits 300 ms before it looks for witnesses, and one that is stopping declines. So a group that is stopped at once names none. That needs no new rule, as a stop with no witness is like a crash.
- A witness that stops in order tells the others which runs it has never spoken for, and those resume without it. My first idea, that a stopped witness simply no longer counts, loses a commit: it may be the only one that has heard of a later run. The model has that as `WhoHasAsked`.
- A larger group names as many witnesses as make a majority with the member. All must speak for it, and a later run meets at least one. A member names none if it has seen another stop and not return, or five that stop one by one would depend on the last two.

With these the model has 238,739 states for three. For five, one member restarts and chooses between two overlapping pairs of witnesses, which makes 415,085. With all six pairs I stopped it after some minutes, unfinished.

A lease on a witness's word would also free two of three that stopped before the third. It would have to outlast a reboot, so they would wait minutes anyway, and a paused machine could break it.

## What is left

- After a reboot the old rule holds, and `veil cluster trust-disk` is the way on. It loses nothing if the running members' disks are their latest.
- After three have stopped one by one, the last is awaited. The same command is the way on.
- A memo that showed its disk to be an old copy was at first only dropped, so a whole group could go back to a backup unnoticed. It now [keeps the latest receipt's place](bugs/memos-show-backup.md).
  Counting such disks as lost would make every restore need `trust-disk`, and starting a new reign unasked would give up the latest data if it turned up later.
- A machine that is put back to a snapshot of its memory brings its memo back too. Members count their resumptions, so any member that has heard from it since will notice. One that has not cannot, just as when the snapshot has the running process in it.
- A memo stays until its machine reboots, even if its cluster is deleted. It takes one page.
