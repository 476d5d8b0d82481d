# Busy seconds: where the wait goes, and who checks signatures

This entry follows [one core, credit and parcels](core.md). [Credit at the gateway](gateway-credit.md) has the rules for overload.

## Problem

The reference traffic has a second at three times its rate about once a minute, so 50,000 trades a second means 150,000 for that second. Eight
cores allow 53 µs a trade. In 0.3.0 the leader spent 107, of which building took 48. At 90,000 a second the p99 was 142 ms, and followers took
up to 600 ms to apply a run of entries. A burst's first second was slow, and receipts sometimes stalled for 170 to 230 ms.

## How it was measured

Three sequencers and six gateways had 8 Zen 5 cores each, 2 ms apart through tunnels that use those cores. Four more machines replayed reference
traffic of 80,000 traders that was signed beforehand. The chain was new. In a throwaway build, **admission was off, and sealed batches were
dropped and not stored**, so these are upper bounds. That build also never trimmed the core's table of recent nullifiers, which costs it a little.

The machines were shared. Their hosts took between 0 and 2.3 of a node's 8 cores, and the p50 at 5,000 a second moved between 8 and 36 ms with
no change of code. So trust the CPU times, and only large differences in waits. In several early runs a load generator missed its start, which
showed only in the bytes that the leader took in. Those runs are left out, or marked.

## Short turns

An earlier trial on one machine gave the threads that only pass messages on turns of 100 µs, so that they take a core when they wake. The p99 at 5,000
a second fell from 17.0, 16.4 and 16.1 ms to 14.0, 13.5 and 13.6. At 50,000 the p50 fell from 42, 39 and 38 ms to 34, 35 and 36. We kept it. The same
trial ran the trees on idle cores, which became pointless once building left the sequencers.

## Followers report unasked

The leader used to ask a follower about each parcel, and a follower executed the other parcels only when it applied them, one entry at a time.
Now each follower executes its copy as it arrives, the gateway names the one that checks signatures, and reports go to the leader on one stream.

| With Ed25519 legs | Before, at 90,000/s | After, at about 70,000/s (three generators) | After, in a second of 150,000 |
|---|---|---|---|
| The leader's second check, mean | 11 to 17 ms | 5.6 and 6.4 ms | 51 ms, on a starved host |
| A follower's run of entries, mean | 2 to 566 ms | 0.3 to 0.5 ms | 0.4 and 0.6 ms, against 6 to 615 before |

The leader waits for every punctual follower's report, so a follower cannot fall behind unnoticed. It also knows exactly who has which parcel. That
removed the follower's wait for a missing parcel, with which one lying gateway had raised everyone's best receipt time from 27 to 81 ms.
Entries that come whole are now executed on all cores, many at a time. We did not time that.

## The alternatives

With Schnorr legs, a follower's workers take 21 to 24 µs a trade, against 26 to 33 with Ed25519. The leader's take 20, half of it for signing.

Stateless checkers would take signatures and signing off the sequencers, at the price of the receipt key on more machines. We did not build the
role. We measured the most that it could give, with a build in which sequencers skipped both. Each figure is one second of 150,000 after one of 50,000.

| | The leader's cores | The core's thread, µs a trade | p99 in ms |
|---|---|---|---|
| Followers check, and the leader signs (daca58b) | 5.5 to 7.1 | 4.8 to 5.8 | 103, 216, 363, and at least one refused in part |
| The same, with nobody checking or signing | 4.8 and 5.6 | 5.6 and 6.3 | 256, 440 |
| Fewer look-ups in the core | 6.2 to 6.8 | 4.4 to 5.6 | 204, 259, 293 |
| That, with nobody checking or signing | 5.1 | 5.0 | 283 |
| That, with gateways gathering 24 at most | 6.2 and 6.5 | 4.4 and 5.4 | 156, 246 |

**We expected signatures to be the limit. It was the core's one thread.** With no signatures at all, actions still waited 11 to 58 ms in its inbox. It has
6.7 µs a trade, spends about 5, and loses the rest to its host and to other threads. Most of the 5 are cache misses in the tables of live notes and
recent nullifiers. So checkers would spread a key for nothing, and we left signing on the leader.

Triage now skips the nullifiers of an action whose inputs are live, since the log looks them up anyway. Steps also take several inputs at once. The next
step would be a table that can be prefetched in one probe, or triage on a thread of its own.

**The target was missed.** Only the quietest run carried 150,000 at a p99 of about 100 ms. A second of 90,000 had a p99 of 31 to 137 ms, and none was refused. At 5,000 a
second the p99 was 14 ms in the quietest run, and usually 20 to 45.

These made no difference that we could tell from the noise: workers at the lowest priority, and CUBIC or Reno in place of BBR. Gathering 24 at most looked
better twice and worse once, so we left it. A parcel now holds a multiple of eight actions, which fills the sixteen vector lanes. We did not measure that alone.

## The slow first second

We suspected TCP's slow start on idle links. It was page faults.

- With CUBIC and no slow start after idleness, the p99 of a first second at 50,000 was still 125 ms, against 228 and 236. And a second burst on
  the same processes, after three quiet seconds and with slow start on, had 66 ms where the first had 265.
- A profile of the first 0.3 s had the kernel's clearing of new pages in second place on the leader. These are huge pages that the host must supply too, so there are few faults, and each is long.

| Touched at the start | p99 of the first second at 50,000, in ms |
|---|---|
| Nothing | 101, 110 |
| 128 MiB | 55, 97 |
| 512 MiB | 23, 30, 35, 36, 69 |

An earlier trial on one machine had found nothing, probably because its host had no such cost.

## The stalls

They did not come back in 62 s at 30,000 a second, with snapshots and without building. The longest gap between receipts was under 50 ms, and no node had a TCP
timeout. So the builder or its files are the likely cause, but that is not shown.

## Failover

With the leader killed at 30,000 a second, receipts paused for 54 ms, none was refused, and the slowest waited 145 ms. The two that were left then carried a second of 90,000
at a p99 of 95 ms. At 50,000 a second the pause was 91 ms, and none was refused. The old code, without building, paused for 67 ms and refused none either. So the 45,000 refusals of 0.3.0 were
mostly the builder's doing.
