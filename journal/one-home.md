# One home for each mechanism

The tree had grown from 108,000 lines to 130,000 while it was meant to get simpler. A review had listed what was solved twice, and counted
fourteen circles of files that import each other. This entry says what was merged, what was left, and why.

## The nodes

A sequencer followed the ledger twice, once for its deadlines and once for revoked certificates, and the follower in `node` published two more views of
the same status. Now one follower publishes one tip. It starts when the node's keys are read, and no longer when its server does, because a sequencer
needs the tip while it loads. The three replicated nodes each spelled out that the server must outlive the hand-over of the lead, and now call one function.
We expected the builder to share it. It has no lead to hand over, so calling its server directly was shorter.

We considered one type that runs a whole node, with its port, monitor and keys. It was not built. The nodes differ in what they open before they serve, and in
that order lies the promise that a busy port fails before any data is touched.

## Circles

We expected fourteen, and a script found 35, through 174 files. It follows each re-export to the file that defines the item, and counts a child module that uses its parent's types.
The largest had 28 files of the wallet. The larger ones had one cause: a file held both a type that a larger one stores, and methods of that larger one. Moving
whole items down broke every circle with no change of logic. It cost 29 small files, whose imports made the tree 260 lines longer. `.ci/cycles.py`
keeps it so. It reads paths as text, and does not see a method that is called across files without an import.

## Deleted, and kept

Five examples that only this journal cites were last in 57400c7: `note_slots`, `signatures`, `wallet_costs`, the ledger's `throughput` and replication's `bench`.

| Kept | Why |
|---|---|
| Our Fourier transform | It was to go if a proof stayed under 15 CPU-seconds. With 100 proven bits a proof takes 17.7 even with it |
| `ring` under TLS | AWS-LC seeds its generator from CPU jitter and `RDRAND`, which the simulator cannot replace. This is from reading its source, and was not run |
| Two callers of `ureq` | They share the library, and differ in patience, retries and proxies |
| The ledger's pool of verifying threads | Its crate is a pure state machine, and does not use `host` |
| A few hooks that only tests call | They kill a wallet between writes, shrink its checkpoints, or seal an offer as 0.3.0 did |

The search for repeated lines finds little else but signatures and trait boilerplate.

## The demo

It had been seen not to end within 190 s. It does end. Its last batch stays open for up to 11 blocks, and its provers run at the lowest priority. At a load
of 130 on 32 cores they got 155 CPU-seconds in 200 s, and the demo took 460 s, with their priority raised by hand for the last 180. It now says what it waits for.

## CI

A run took 26 minutes, in series. One log gave 3 minutes for the build, 5 to 6 for the cluster suite, 2.3 for the fault schedules and 1.5 for the simulator, and
most of the rest waits for blocks. Provers starve beside any busy process, so the cluster and fault suites must run alone. The lints now run beside the build. The
small suites, the scripts and the demo run together, with the simulator on idle cores. By those times a run takes about 19 minutes, which was not measured.

## The specifications

They had 28,000 words by `wc -w`, against a budget of 15,000. Lists of tests, constraint groups, faults and commands went, as the code or `--help` states them.
What is left is numbered rules, byte layouts, limits and arguments of soundness. A client in another language needs the layouts, because the `.proto` files
carry most objects as opaque bytes. We stopped there.

## Checked files, free disk and backing off

A later pass took the three mechanisms that a review had found repeated.

**Checked files.** `veil_disk::checked` now writes and reads a replica's records, the spent set's checkpoint, a builder's final block and an audit's bookmark. The first two already had its layout, and the others had not been released.
Key files, `trust` and `.owner` keep their own checks, because people and other programs read them as text. The two files of markets' rules keep theirs too. One is released, so moving it would add a migration and remove nothing.

**Free disk.** The review proposed one sampler for all nodes. Their loops turned out to share only the measurement: a sequencer also weighs memory and its followers, and a ledger replica asks its peers.
So they now share `least_free_disk_bytes`, with one rule: a disk that cannot be measured is full. The ledger used to take such a disk for a healthy one.

**Backing off.** We expected about twenty loops, and found three whose pauses grow. Two now use the `backon` crate. The third is the desk's, which must be a pure function of the time that it is given.
The other loops poll at a fixed pace on purpose, because a pause that grows during an outage would be added to the failover.
