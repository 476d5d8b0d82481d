# The simulator

## Problem

A seed of the fault harness fixes the faults but not their timing, a schedule takes 90 to 180 s, and a killed process keeps its
unsynced writes. So no failure could be replayed, and nothing but a cluster that really lost power tested a sync.

## Options

Only the last was built.

| Option | Why not, or why |
|---|---|
| Simulate only the pure cores | It leaves out Raft, the relay, the transport and the disk, where the known faults were |
| Pass a clock, a source of randomness and a disk trait through every crate | A review counted about 50 clock reads of our own, and those in openraft, hyper and rustls would be missed |
| turmoil, or madsim | By its design turmoil steps every host at a fixed tick, and bandwidth would have to be added. madsim replaces Tokio and tonic in the whole build |
| Define the C library's functions in the simulator's own program | Chosen. Clocks, randomness and syncs need no change in any crate. Only threads and sockets go through `veil-host` |

Each process is an ordinary Tokio runtime. When it would wait, it calls our `epoll_wait` with the time to its next timer, which is
all that a scheduler needs to know. Dropping the runtime is a kill, and not running it is a pause.

## What went wrong

- I meant to notice that a process had been woken by catching Tokio's write to its event file. Tokio skips that write unless it
  believes that it is parked, so nodes woke only at their timers, and the ledgers never started. The network now asks for a turn itself.
- A sync cannot suspend its caller, since all run on one thread. It takes effect at once, and its time passes at the task's next
  `await`. Cutting power at a random instant would then never find a write half done, so a power cut waits up to 30 ms for a sync to interrupt.
- A prover lowers its thread's priority, which here would be the whole simulator's. That call moved into `veil-host`.

## Cost

A schedule of about 45 virtual seconds takes 1.2 CPU-seconds, and a burst 6 or 7. The profile is flat, with TLS handshakes the largest part at about a tenth.
The harness's rate of 60 trades a second was not affordable, so there are 6, and four more just before each blow, where they matter.
Real proofs would take nearly all of the time, so they are an option.

## What it found

No lost receipt or wrong answer in the first 1,800 schedules. In those, every failure was in a burst on a slow link, and [slow-links.md](slow-links.md) has the causes.
One was in a check: a refusal counted as slow although the trade had waited through a whole fault.

A later seed showed a flaw of the simulator. A task that syncs several times in one step is charged for all at once, so a slow disk can outlast
its fault by seconds. Ending the fault only when that time has passed left another seed too little healthy trading, so the traffic must be
extended too. That is not done.

## What a seed costs

A seed took 3.7 CPU-seconds, averaged over 28 on a busy machine. A profile was flat but for TLS handshakes, at about 15%, and the allocator,
at about 6%. mimalloc overflowed the stack, because it asks for random bytes while it starts and the simulator's answer allocates.
Replicas no longer poll every 10 ms for whether a snapshot is due, and ledgers no longer look ahead with no threads to do so. Any gain
from those was within the noise.

A slow disk's syncs were charged in one lump, which could end long after the fault and fail four known seeds. The part of that wait which
the fault added now ends with it.

## The host's free disk leaked into the trace

Once builders had a role of their own, every run of a seed gave another trace, with or without logging. Threads, core counts and lazy
statics were suspected, wrongly. Two runs left equal files and logged the same events at the same virtual times, so only the value of some
bytes sent could differ. A builder's outlook carries `disk_room`, which came from the real free space of the directory that the run shares
with everything else on the machine. Until then, free space had only been compared with a reserve.

The simulator could not replace `statvfs` as it does the clock, because Rustix makes the system call itself. Rounding or capping the figure
would have hidden the leak only on roomy disks. So `Host` now gives the size of a disk. Memory sizes are still the real machine's: they set
budgets and thresholds, and are not sent.

Playing 30 seeds twice then showed a second leak, in seed 7, which has a failing disk. Its errors name a file, and the run's directory had a
random name. The simulator now enters that directory and gives nodes relative paths, and the seed has one trace.

## Ten thousand seeds

The first 1,500 seeds from 1,000 on had three failures, all in bursts.

- **Seeds 1035 and 1124 gave the wrong reason for a refusal.** In one, a trade overtook its parent, which a gateway had turned away as a resend, and
  was told that its note did not exist. In the other, the answer to a resend was lost, and the next copy was told only that it had been refused before.
  The leader cannot know better, since it never sees what gateways turn away. We weighed keeping the reason in each tombstone, which mends only the
  second and changes a stored format. A gateway that is refusing its line now gives the overload as the reason for both. It could have refused either action for that anyway.
- **Seed 1460 never judged its burst.** The call that ends a ledger's stall took 4 s on a forgotten connection, so the fault outlasted the storm. A burst now goes on
  for 12 s after the last fault has really ended. It is never shorter than it was, and no limit moved.
- **Seed 3335 could not restart a killed sequencer,** whose directory was still locked. A simulated kill drops the node's tasks, and something that they shared
  kept the lock's file open, where a kernel would have closed it. We did not find which references form that cycle. The simulator now grants every file lock, since a machine has only one process.
- **Seed 5739 flipped a bit in the version of a builder's key file,** and the builder never came back. We first took an unknown version for damage on every node. That broke
  the rule that a later release's data is named and left alone, and a fixtures test said so. Now only a builder, whose files can all be made again, discards such a file.

Seeds 0 to 9,999 then ran on 1c766de, and **six failed**. None lost a receipt or gave a wrong answer, and [two of their three causes are mended since](bugs/known-61-simulator-seeds.md). Five have a burst on a link of 0.5 Mbit/s beside other faults.

| Seeds | Check | Cause |
|---|---|---|
| 1467, 5488 | Service returns after a burst | In 5488, an outage turned 1,400 trades into resends, and both clients were on one gateway. A resend must cross the link whole even to be refused, so they took 45 s. 1467 looks alike, and was not traced |
| 2527, 4739 | A deposit becomes usable | In 2527, both followers needed a snapshot at once. Its chunks delayed the heartbeats, the leader lost its quorum and broke both transfers off, and so on for good. 4739 was not traced |
| 4674 | Capacity is used in a burst | Not traced |
| 3486 | Trades are refused with no provers | Seven got receipts. We think that a builder woke from a pause, and took check-ins that had waited in its sockets for new ones |

An earlier build gave 24 of the resends in 5488 no answer within the deadline.

## How much the quick set owes to chance

A change to the nodes gives each seed a new trace, so a seed that passes in most traces still fails some submission. A model played the quick set's schedules again with `--luck`.

| Schedules | Traces that failed |
|---|---|
| 1467 | 3 of 18, before [its fix](bugs/abandoned_resends_fill_link.md) |
| 1124 | 5 of 64, before [its fix](bugs/parked_resends_fill_log.md) |
| 24 other bursts and named seeds | 1 of 290, which was of seed 1460 and looked like those of 1124 |
| The 225 others that must pass | 0 of 675 |

The nodes used to read the real machine's memory, and sized caches and slots by it. They are now given a fixed amount. A trace was then the same with other cores, paths, file systems, limits on files and address layouts.
A build for another processor was not compared.
