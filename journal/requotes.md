# Ten requotes for every fill

Makers requote about ten times for each fill. Three exchanges that carry 10,000 fills a second therefore take 100,000
requotes a second, and three times as many in the traffic's busy seconds.

## The roofline of a signed requote

In 0.2.0 a requote was a replacement: a new chain. The bytes are exact. The times are estimates from the operations' counts.

| For each requote | A chain of 4 links | A chain of 1 | A repricing |
|---|---|---|---|
| The maker: Ed25519 keys made, signatures, Poseidon2 permutations | 4, 4, 32: about 100 µs | 1, 1, 8: about 25 µs | None |
| The leader: signatures checked | 1: about 50 µs | The same | None |
| The engine: orders closed and opened | 1 and 1 | The same | One move in one queue |
| Bytes sent, and bytes logged | 811, 846 | 355, 390 | 34, 65 |
| At 33,000 a second on one exchange, bytes to its two followers | 56 MB/s | 26 MB/s | 4 MB/s |

Links between the test machines carry 44 to 116 MB/s. So four links fail on bytes alone in a busy second, and one link
cannot fill in parts. Checking in batches would have halved the leader's time and changed nothing else.

## A requote needs no signature

An exchange can fill any order that it was ever given, until it expires. So a maker who replaced a quote ten times had
already let it fill at the worst of those ten prices, and nine of the signatures protected nothing. An order now stands at
any price within its signed limit, and a maker signs again only to go beyond that limit, or for new links.

A repricing carries a revision. Without one, a client that resends after a change of leader could put an old price back.

## Making the same trades through a book

The load tool checks balances against plain arithmetic on a workload's rows, and a trace names each row's maker and
amounts. A book gives a taker whoever is best. These were weighed on paper:

| Option | Why not |
|---|---|
| Makers quote freely, and the model follows the fills | Cannot play a trace, and checks the exchange against its own word |
| For each row, rest the maker's order, wait for the answer, then send the taker's | Rows of one market must take turns, at two round trips each. The busiest has some 450 a second |
| Let a taker name the order that it wants | Skips the matching that is being measured |
| **One atomic batch: move the maker's standing quote in, take, and move it out** | Chosen. Makers want such batches anyway, to move both sides at once |

So the makers' quotes do not compete for a taker, and the test says nothing of the fairness of queues. The exchange does the
same work.

The first run recovered every balance exactly, with a p99 of 16 s. A split can pass on at most 2^25 fee tokens, so halving a
note had failed, and the busiest trader made one trade at a time. The tool also fell behind for good when answers were slow. Two likely causes were removed: a
trade held its trader's line while it moved funds, and it held a maker's note while it waited for a taker's.

## The engine's thread

One thread applies the log, so its time for a fill, with the ten requotes and about 2.2 signed orders that come with it,
bounds an exchange.

| Engine | µs a fill | Measured |
|---|---|---|
| Persistent B-trees for every index | 170 | Live, at 1,000 fills a second, on a machine at a load average of 250 |
| The same | 92 and 106 | Replaying that log |
| Orders in a slab, a tree for each side, and no `memcmp` or 128-bit gcd in searches | 90 | The same replay, under a profiler. Against its unchanged hashing, 17% less |
| And the posted legs hashed by the leader's thread | 110 to 130 | On separate 4-core machines, near 4,000 fills a second |
| Hash maps and plain B-trees, left out of snapshots | 77 | As in the first row, at 700 a second and a load average of 190 |

I guessed that the shared machine's figures were inflated twofold, and that the fourth row would be about 45. It was not:
the time went to cache misses in deep trees with 40-byte keys, and the separate machines have slower memory. With one
exchange at 3,333 fills a second, its 4-core leader was saturated, and orders took 100 to 450 ms. Its state machine ran for
0.45 s in each second and waited 0.40 s for a core, behind 24,000 thread switches a second, many of them to hand single
signatures to a pool.

The trees were persistent only so that a snapshot could share them. Now a snapshot shares the orders alone, and a member
rebuilds the indexes when it restores one. The random test compares rebuilt indexes with live ones after every step.

On separate machines it then took 70 to 95 µs a fill in most samples, and up to 150 in a few.

## The lookup of a new note

With that engine, three exchanges carried 10,342 fills a second for ten minutes, at a median of 39 to 44 ms. The parts that have
histograms explained less: two commits of 4 to 7 ms, and 15 ms at a gateway. Batches of repricings, which need one commit, took
19 to 23 ms. They wait behind their stream's placements, and each of those waited for the operator to say that its note exists.

| Option | Result |
|---|---|
| Look every note up first | The figures above |
| Skip notes that this exchange's own fills made | Not built. Traders' first orders would still hold up their streams |
| Never look up | Not built. A free order on a false note would hold a market up for the second that the sequencer parks its match |
| **Each fill earns its stream two unchecked orders** | A median of 28 to 31 ms, on the same machines |

The two runs differ in more than that: the second had fewer traders, empty books and 100 seconds. The first run's median also
fell from about 50 ms to about 35 over its ten minutes. The first design is the parent of the commit "Let a trader who pays for
fills place orders without a lookup".

The cost is that one trade with oneself now buys four such stalls of a market, where a badly signed second link bought one.

## What is left

The p99 is 95 to 112 ms at best, against a target of 50. One of three loads had 639 ms, over half of it spent waiting in the load tool,
with a median of 223 ms inside the cluster in its one busy second. Ordinary seconds have a p99 of 35 to 75 ms, and some have
100 to 250. Snapshots, of the exchanges and of the sequencer, are the first suspect, and were not tested. The next things to try:

- Tell traders of a receipt before it is logged, as 0.2.0 did. That saves one commit.
- Check signatures in batches across streams, which should halve the leader's largest cost in a busy second.
- Keep a snapshot from encoding and encrypting some 300 MB of ended orders in one piece.
