# Making a busy second cheaper

This entry follows [busy seconds](busy-seconds.md) and [reaching 50,000](fifty-thousand.md).

## The problem

At 50,000 trades a second, the reference traffic's busy second is 150,000. It waited 500 to 900 ms, or was partly refused. The target is a p99 of 100 ms with nothing refused.

## How it was measured

Three sequencers, two builders, six gateways and eight load generators had 8 Zen 5 cores each, 2 to 3 ms apart. The chain had 200 million nullifiers. Wallets signed as they went, and
batches were stored and sent to the builders. The build differed from the product in four ways:

- Admission ignored the provers, and nothing was proven. So the builders stopped following when their memory was full, a minute or so into a run.
- The table of live notes began with 2 million invented ones, beside those of 160,000 traders.
- A busy second came every 6 s.
- The generators printed each second's waits, timed from when a trade was due, and did not wait for finality.

Each build ran on other machines, whose hosts took between 0 and 2.6 of their cores. So trust the profiles, and only large differences in waits.

## Results

**The target was missed.** Each row is one run, and gives the p99 of its busy seconds as one healthy generator saw them.

| Build | Busy seconds | p99 in ms: least, median, most | Refused | Remarks |
|---|---|---|---|---|
| Before (beddc04) | 3 | 167, 486, 819 | None | |
| The same, with low priorities set by hand | 6 | 223, 517, 752 | None | |
| The same | 3 | 539, 590, refused | Part of one | A follower lost 2.5 cores to its host |
| New tables, parking and cipher | 16 | 123, 217, 525 | None | With the choices below in turn |
| That, with storing put off and signing in lanes (f5acc48) | 12 | 69, 115, 330 | None | |
| The same, with one thread for the network and one for consensus | 8 | 101, 122, 430 | None | |
| The same, with two for the network | 9 | 112, 197, 372 | None | A follower lost up to 2.4 cores |
| Without the lanes | 9 | 220, refused, refused | 30 to 70% of five | See below |
| As released (b0ae0e0) | 12 | 319, 470, 711 | None | The leader's machine was slow |
| The same, with another leader | 10 | 119, 199, 352 | None | The slow machine was a follower |

In the run with refusals, one gateway's host had taken twice as much processor time as that gateway used, and a follower's one and a half times. Even ordinary seconds then waited 300 ms, parked. Chains cross all gateways, so
the slowest sets everyone's wait, and a client leaves only a gateway that is silent. We replaced both machines for the next run. The new leader's then took half as long again to store a batch as a follower's, and it carried only 105,000 a second.

So the leader's machine decides. With the library's signing the leader is the fullest node again, at 7 cores against 5 to 6 for a follower on a sound machine. The next steps would be to let followers sign, and to leave a slow gateway.

## Where the time went

These are the leader's microseconds a trade in a busy second, from `perf record` of about 115,000 trades before and 160,000 after. The network's tunnel takes about 0.5 cores more.

| Work | Before | After |
|---|---|---|
| Signing receipts | 9.3 | About 3 in lanes, which were taken out again |
| Checking signatures that a follower had given up | 4.3 | 0.5 |
| Other work on the workers: decoding, hashing, looking up nullifiers | 15 | 13 |
| The core's thread | 7.3 | 5.3 |
| Network, and encrypting the log | 6.0 | 5.3 |
| Consensus and writing the log | 4.7 | 4.0 |
| Storing batches | 3.9 | 1.7 |

The machine was never full. **The core's thread was**, at 0.82 running and 0.12 waiting, and that fed itself. A longer queue lets more children overtake their parents, so half of
all actions were parked, and parking was the dearest thing that the core did.

## What changed

| Change | What it gained |
|---|---|
| Live and expected notes are in a table that one read searches, so that a step's reads overlap | With the next two, a follower's core went from 3.4 µs a trade to 1.5, and the leader's from 5.8 to 3.6 |
| So are recent nullifiers | |
| Parking is a ring by deadline, and no longer two ordered trees | |
| Stored data is under AES-GCM | The old cipher took 0.9 µs for each of two or three passes. The new one is lost in the profile |
| Storing waits up to 1.5 s while the workers are crowded | 0.35 cores on a follower, and its feed to the builders waits too |
| A follower checks signatures for as long as the leader waits, and not a quarter of that | 0.3 cores on the leader |
| Workers have a niceness of 5 | With 8, the core's wait for a processor went from 0.26 to 0.12. Other threads gained nothing that we could see |

The old prefetch had searched a library's table for each key. That takes two reads, one after the other, with a branch between them, so few overlapped.

Recent nullifiers were first kept in generations of 57,000 that were dropped whole, and the core's figures above are with those. We expected their tags to stay in the cache. But once storing
was put off there were up to six, and searching them was a quarter of the core's time. We took that for misses on the actions themselves, and reading those ahead gained nothing. Only the addresses in the profile showed it.

Four choices were switched on a running cluster, in turn, for three busy seconds each. The figure is the mean time from one gateway to the leader and back.

| Choice | ms | Kept |
|---|---|---|
| None | 100 | |
| Storing waits | 70 | Yes |
| That, and followers are patient | 59 | Yes |
| Storing waits, and five workers in place of eight | 99 | No |
| The third row, and the leader goes on once a parcel is vouched for | 93 | No. Entries then go whole to the other follower, we think |

`SCHED_IDLE` for storing and snapshots changed nothing that we could see.

## Signing in vector lanes: built, and rejected

AWS-LC takes 9 to 10 µs for a receipt on a core that shares its processor, of which 7 multiply the base point. We knew of no Rust library that does that for several scalars at once. So
commit f5acc48 did it for eight with AVX-512, in about 1.2 µs each, with the same bytes. That saved the leader 6 of about 37 µs a trade, which is 0.9 cores in a busy second.

It passed its tests against two libraries, and against plain integers at the bounds of the limbs. We still took it out. It was our own curve arithmetic on the key that the bond answers for, and builds without AVX-512 never compiled it.
One wrong point would give that key away, because another replica signs the same receipt with the same nonce.

## The load generator

On a healthy machine a generator's send lag in a busy second had a p99 of 2 to 30 ms at 18,750 trades a second. On one whose host was busy it was up to 470 ms, and that
was its whole wait. Gateways used 3.7 of 8 cores, and their lines waited only for credit. So use twelve generators for 50,000 a second, and read `send_lag_ms` first.

## The tail at 5,000 a second

The targets are a p99 of 15 ms and a p99.9 of 25. **The first was missed, and the second met only in one run's ordinary seconds.** A trade needs three round trips, which were about 7 ms here.

| Build | Ordinary seconds: p50, p99, p99.9 | With one second in six at 15,000 |
|---|---|---|
| f5acc48, a minute after the aged chain was written | 10.6, 25, 84 | 11.9, 47, 81 |
| The same, on machines that had rested | 10.2, 17, 21 | 12.6, 24, 29 |
| With the changes below and one thread for consensus, just after a run at 50,000 | 8.8, 20, 35 | 9.3, 20, 64 |
| The same with one for the network too, likewise | 11.2, 25, 73 | 12.2, 61, 104 |

**The long tail is in the machines.** Every 5.1 s, a sequencer's machine answered no packet for 40 to 80 ms, even those of another process. Its processors ran on, and it wrote little just then. That came only after heavy writing, and a
program that only appended and synced did not cause it. We think that the host was writing its cache back, and that one thread of its serves both the disk and the network. At 50,000 a second it never stops, and ordinary seconds then have a p99 of 70 to 100 ms.

The rest is waking threads: about 30,000 times a second on the leader. Three changes cut that, and were not measured apart:

- A gateway checks one or two actions in place.
- A follower executes an entry of up to four in place.
- Parcels are broadcast from 18,000 a second, and not 12,000. The leader's second check in a second of 15,000 went from 2.3 ms to 1.5.

One thread for consensus more than halved that runtime's wake-ups, and still had room at 150,000. We kept two, as the ledger and the exchange share the setting and were not tried.

## CPU at 3,000 a second

[Short legs](short-legs.md#on-an-idle-machine) had left a trade dearer than in 0.3.0. We ran a whole cluster of each release in turn, on each of five 8-core Zen 5 machines. The method was the same, but with blocks of 5 s, one prover of four slots and 4,000 traders.
The new build was the measuring one, just before the last change of tables.

| µs a trade | 0.3.0 | Now |
|---|---|---|
| Two gateways | 241, 275, 221, 266, 243 | 232, 227, 216, 248, 232 |
| Three sequencers | 785, 710, 746, 756, 786 | 670, 631, 676, 687, 668 |
| With the builder | The same | 736, 707, 741, 767, 742 |

So gateways are 2 to 17% cheaper, and sequencers 9 to 15%. The earlier miss was on a machine with AVX2 only, where this was not repeated.
