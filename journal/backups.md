# How is a running cluster backed up and restored?

A model tried the manual of 0.4.0 as an operator would. A backup needed a follower stopped, which left its group one failure from an outage. Copies of a ledger replica and a sequencer were of different moments, so
they disagreed. Moving a lost site to new machines took six `replace` commands and two trusted disks.

## What a backup holds

| Option | For | Against |
|---|---|---|
| Only the final blocks, as segments of an export. A restore is an import and a rebuild | Almost no new code, and nothing private at all | It gives up every receipt that is not final, which is minutes of trading even when the backup is seconds old. It also loses the ids of ended orders, the ledger's refusals and its times. An import verifies every proof again, which takes as long as an audit: 6 to 15 days after a year, by calculation |
| Replicas' directories, file by file | No knowledge of their contents | They name their members, so they fit no other group. The log's files are not stable while it runs |
| A learner that never votes, with its disk in the bucket | Follows by itself | The leader keeps its log for it, so a slow bucket would fill the leader's disk |
| **An image of each group: a snapshot, and the committed entries since** | Keeps every receipt. A restore only copies bytes. The append-only files make it incremental | Three new calls for the admin, and a writer of directories |

Our first plan was the first row. We dropped it because a backup that is made just after a receipt should hold that receipt.

## One moment for two groups

The sequencers must have every batch that the ledger has, and the ledger every final block that the sequencers have acted on. Neither order of two copies gives both.
But naming an image takes one round trip, and blocks become final only every 12 s. So the ledger's is named first, and both again if the final height moved meanwhile. Stalling the ledger would also do, but a backup that died would leave it stalled.

## Starting from an image

`veil ledger import` fills one member, and the operator then trusts its disk. A restore instead gives every member the same entries and the same new reign, so the group starts as after a power cut, with no order.
The reign is what `trust-disk` raises, so the existing fence and the end of all orders follow with no new code in the sequencer. The cost is one copy for each member on the operator's machine. Only a later export goes the old way.

## The place

- Objects never change, and the manifest is written last, so an interrupted run harms nothing.
- One manifest that is overwritten was our first design. With two writers, as when a timer overlaps itself, one would delete the pieces that the other was about to name. Manifests are therefore numbered and written with a condition, and a piece carries its writer's number.
- A cluster that is started on empty disks makes a new chain from the same genesis, and a follower would have replaced the good backup with it. A backup therefore refuses a ledger that lacks its last final block.
- Following adds a small piece every two seconds. In a model of one day, with 43,200 rounds, merging the last 16 pieces left at most 26 and wrote each byte 10.4 times. Merging the longest tail that is eight times its largest piece left 36, and wrote each byte 5.7 times. We took that.

## The library

`object_store` has retries and every way of getting AWS credentials. Its `fs` feature turns on a feature of `libc`, and its URL parser's Unicode tables one of `syn`, and either would change nearly every crate of the build.
So folders use our own durable files, and `Cargo.lock` holds `idna_adapter` at 1.0.0, which is its makers' way to leave those tables out. An endpoint's name must therefore be ASCII.

## Still open

- A restore reads the backup twice, once to check it. It writes every member's copy on one machine.
- Each round lists the place and writes a whole manifest. By calculation that is 50 MB and 800,000 names after a year at 1,000 trades a second, so a follower would then be minutes behind. A manifest in two levels would cure it.
- A backup makes no progress while the sequencers have no majority, though the ledger goes on.
- Neither the fault harness nor the simulator draws a backup or a restore.
