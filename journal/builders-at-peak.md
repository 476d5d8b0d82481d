# Builders and returning replicas at 50,000 trades a second

## The problem

In [the longest run](fifty-thousand.md), builders fell 1,000 batches behind after seven minutes, with 10 GB of their files in memory for want of disk. Followers
sent them up to 200 MB/s. A restarted sequencer took 43 s, and a wiped builder over four minutes.

## How it was measured

Real proofs would have taken 850 cores. So the provers, and the checks of builders and ledger replicas, were given the simulator's kind of stand-in, in a build that was not kept. A batch's proof
slept for 29 s and had 1 MB, and a group's slept for 5 s. A check burned 45 CPU-ms on a builder and 72 on a ledger replica. Everything else was real, so **these runs say nothing about provers.**

Each had three sequencers, three ledger replicas and four builders on 8 cores, 32 GiB and 25.6 GB of free disk, and started from 200 million nullifiers. Four loads of `--rate 12500` had different seeds,
so a busy second was 75,000. The first run had 400,000 traders and lasted 950 s, and the second had 200,000 and lasted 520 s. A third had three builders, and its loads were too
short of cores for more than 33,000 to 45,000 a second. Each figure is from one run.

## A builder's disk

By calculation it was 28 GB at 290 million nullifiers.

| Part | GB | What was done |
|---|---|---|
| Leaves | 9.3 | Nothing |
| Keys | 8.1 | The 5.6 of the aged history are now made from its seed |
| Log of changes | 4.3 | A lap of the sweep is a 32nd of the set, and was an eighth |
| Notes | 3.1 | Nothing |
| Index | 2.9 | Nothing |

**The larger saving is only for aged chains.** A real history of that size takes 5.6 GB more disk and page cache. We looked for one that a real chain would share, and built none of these:

| Option | Saves | Why not |
|---|---|---|
| Keep a hash for each pair of leaves, and find next keys through the index | 4 GB | Six random reads for an insertion, not three. Beyond memory, those set the pace |
| Keep whole keys in the index, and only a pointer in each leaf | 9 GB | Nine reads |
| Keep no index file while the index fits in memory | 2.9 GB | A second way to start, which ends when the set grows |
| Log no page roots | 1.4 GB | A start would read a page for every logged change |

Every builder builds every batch, so two laps were compared side by side.

| Lap | Disk at 249 million; at 299, GB | Memory beside the page cache at 249 million, GB | Written in 15 minutes, GB |
|---|---|---|---|
| An eighth | 17.0; 22.9 | 16.4 | 54 |
| **A 32nd** | 15.0; 20.2 | 14.6 | 121 |

At 290 million the second comes to 19.3 GB. Their CPU differed less than their machines did. At 299 million the three that had their cores were at most one batch behind. The wait for finality was 74 to 101 s throughout, with no trend.

## A builder's memory

A witness was encoded into a buffer that doubles, and then shrunk. The allocator shrinks a block in place, so 5.6 MB could hold 11. It is now copied. That was found by reading, and
not measured alone. Unsettled batches take 7 GB at this rate. Builders also kept freed memory for an hour, as sequencers do, and now keep it for 15 s. In the second run they had 12.5 GB
at 242 million, against 14.6 in the first. Keeping statements encoded would save 1.4 GB more, and was not built.

## Wrong guesses about a builder's pace

`veil_full_build_seconds` showed 39 to 47 ms, and we took that for the limit. It is the time between two batches while another has been begun, so a builder that keeps up with 25 a second shows 40 ms.

The threads of the trees waited for a core as long as they ran. With a backlog, we tried them at normal priority, pinned, and both, in turn, on two machines. No mode was quicker than another,
and each made about 30 batches a second. That was the link: **many pairs of these machines carry only 44 MB/s**, as `ss` showed, and batches grow by 37.

## Feeding the builders

| Option | Result |
|---|---|
| A line, in which each builder takes every batch from the one before | Built first (4fe9ac9). One follower sent 45 MB/s and the other none. But a busy second took so long to drain on a slow link that builders were late, and turned to the followers, which sent 64 and 97 MB/s |
| **The same, with the even and the odd batches from different sources** | Chosen. In the third run the followers sent 38 and 19 MB/s, and a restarted builder made 54 batches a second and was level after 45 s. Before, on other machines and at the full rate, it made 31 and needed over five minutes |
| Each builder fetches its share of the batches, and serves it to all | Not built. One slow link would delay every builder |
| Compress the batches | Not built. It should save a quarter. But a trader could put guessed amounts in a batch, and watch its length on the operator's links |

A builder fetches up to 128 batches ahead of its trees, so a slow one still passes them on. In the first two runs one builder lost up to three cores to its host, and fell over a thousand batches behind. No trade noticed.

## A wiped builder

It derived its tree after the first fetch, by when the ledger was too far ahead for the rest to be inserted. It now fetches until it is near, derives once, and inserts the rest. Its scans go to all
replicas, which gave 183 batches a second under load where one had given 83.

In the first run it was ready after 125 s, at 233 million. It then started again several times, as it had asked a sequencer that was itself catching up, and gave up at one refusal. With that mended, it was
ready after 48 s at 213 million, and stayed so.

At the end of the first run all four builders were wiped for two minutes, at 295 million final nullifiers. Each fetched 24,000 batches in 80 to 94 s, and the first was ready 114 s after its start. The slowest
receipt was final in 343 s, and none was late. The fetch grows with the chain, by 0.85 s for every million nullifiers that are not aged. So by calculation the deadline holds up to about 300 million of those.

## A returning sequencer

Loading its state took 1.5 s, where we had expected most of the time to go. But in the first run it **never caught up**. The log grows by 45 MB/s, and its link to the leader carried 43. All that time,
gateways were sending it every action over other links, and it dropped them after 2 s.

It now keeps those parcels while it is behind, and the leader sends the outline of any committed entry. If the follower lacks a parcel, it is sent whole entries for a second, as before. Having the leader remember
who holds what for minutes would avoid those wrong guesses, for about 100 MB and a large table on the receipt path. It was not built.

A snapshot went at 25 MB/s, one chunk at a time, and now goes two files at a time, at 41. Each file is deleted once it is sent, if the snapshot has been replaced.

| Under full load | Before | After |
|---|---|---|
| Restarted after 5 s: votes | 10.8 s | 6.0 and 7.7 s |
| Ready | Never | 9.6 and 9.7 s |
| Wiped: ready | Never | 197 s, at 226 million |
| The leader's least free disk | 4.7 GB, over ten minutes with no third replica | 6.5 GB |

The wiped replica itself then came within 1.2 GB of a full disk. Its replay ran far ahead of the keeper, so each snapshot waited over 25 s, and no log was cut before the second. A replay now gets 256 batches
ahead at most, and a log of over 4 GiB is cut at the latest snapshot. In the third run it had 10 GB free at the least, and was ready after 92 s. That run had less traffic and a
quicker link, so it shows little of these two changes.

## A returning ledger replica

After 2 s away it served in 5.1, 8.8 and 7.9 s. After 5 s away it took 17 s: 4.6 to load, 3 to take the log, and 9.4 to check it. Nothing was changed. Loading replays three blocks on one thread, and each block since costs its proofs again.

## Who posts

In the longest run the posting builder changed about 55 times, as builders that were all behind took turns at being 2 s ahead. A poster now has 12 s to reach another's batch, for as long as it builds at least three quarters as fast.
A plain limit of 12 s was not chosen, as a poster that has stopped would then hold admission for that long. Only a unit test covers this, and no run at that rate has been made since.

## Left as it is

A pool of provers that starts on an idle chain has no batch to earn trust with. Admission counts on one and a half times those that have. Keeping a final batch for such trials would need every builder to keep the same one.
So start provers before the first deposits, or raise the traffic over one proof's time.
