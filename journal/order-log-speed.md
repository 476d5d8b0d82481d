# How many fills the sequencers carry

A model measured and changed this. The aim is 30,000 fills a second through one group with 8 cores each, and a leader within twice its floor. The rate is met for orders and fills alone. Moves and reads were not tuned. The leader is still at three times its floor.

## How it was measured

`veil load` took 3 ms of CPU for a trade, and a proof takes 15, against 0.2 in the sequencers' leader. So `benches/order-log.sh` runs real sequencers under a driver that signs its orders beforehand and stands in for the exchanges.
Each fill comes with one immediate order and 0.7 replacements. No member follows the log, and no order has a move. A real exchange adds both.

- **Real provers on idle time failed.** Admission shut during the first three seconds at 30,000, as it should. The ledger, the builder and the prover now run the simulator's stand-in.
- **One exchange was the limit at first.** It may have 2,048 fills unjudged, and on a crowded machine they took 80 ms. That gave 25,000 a second. The driver now leads four.

## The result

Both builds ran alternately on a quiet machine of 32 EPYC cores. Each sequencer was pinned to 8, and all else shared 8. The logs were in memory.

| | 9860f79a | 9cb2d8ed |
|---|---|---|
| Carried a second, of 90,000 | 36,467; 37,027; 41,775 | 47,275; 53,900; 52,801 |
| p50 at 30,000, ms | 42; 31; 27 | 13; 13; 11 |
| p99 at 30,000 | 73; 45; 55 | 25; 26; 24 |
| p99 at 5,000 | 19; 10; 10 | 9; 10; 12 |

These are the median microseconds for a fill at the highest rate.

| Thread | Leader before; after | Follower before; after |
|---|---|---|
| Workers | 111; 83 | 18; 10 |
| Core | 19; 18 | 19; 18 |
| Keeper | 21; 9 | 25; 11 |
| Clerk | 13; 13 | 12; 14 |
| Network, consensus and the log | 21; 21 | 8; 8 |
| All | 187; 141 | 83; 61 |

A builder took 68 before and 71 after, and was not changed.

## What each change gained

These are single runs on a crowded machine with quicker cores, so trust only the CPU times.

| Change | Gain |
|---|---|
| Notes are hashed in vector lanes when signatures are checked, entries prepared and fills told | Lone Poseidon2 hashes had been a quarter of the workers' time, and more than the signatures. The leader's workers went from 70 to 49 µs, and a follower's from 15 to 7 |
| The keeper makes a fill's action and posted legs in lanes, and does not execute it again | From 20 to 7 µs. It is one thread at a low priority, and had been the busiest. Builders still execute every fill |
| The core looks ids and nullifiers up for 96 commands at once | From 16 to 13 µs. Reads from disk now overlap too, which was not timed |
| The core and the publisher pass each entry on at once. They had held up to 16 and 64 until all were done | **None was shown alone:** 51,000 a second before and 46,000 after, while threads waited for a core longer than they ran. It was kept as it bounds how long an answer is held |
| A snapshot that writes over 256 MiB puts the next off in proportion | Not timed alone. By calculation a table at the peak takes over 2 GB, and was due every 10 s |

With 600,000 resting orders, two runs of 20 s at 25,000 a second carried everything on that machine, with a p99 of 121 and 103 ms. The core took 17 to 19 µs. A snapshot fell into the second, and the leader had 5 GB.

## Floors

These are from a profile of the last build on the quicker cores, at its highest rate. A floor is the part that no arrangement of the work removes.

| Stage | Floor, µs | Cost | Multiple |
|---|---|---|---|
| Core thread | 8.5, which is the table alone | 13.7 | 1.6 |
| Leader | 31: the table, 14 for 1.7 signatures and 8.5 for a receipt | 98 | 3.2 |
| Follower | 8.5 | 45 | 5.3 |
| Builder | About 12, for 164 hashes in lanes and executing | 19 to 36 | 1.6 to 3 |

At 5,000 a second a fill costs the leader four times as much. Each entry then has one or two fills, and most of the time goes to waking threads. Entries grow with the load, so that limits no rate.

## Not built

| Option | It would save, by the profile | Why not |
|---|---|---|
| No second copy of the table | 10 µs | A snapshot or an image would stop receipts for seconds |
| One signature for an entry's receipts | 8 | The ledger's challenges and every wallet would need a new kind of receipt |
| The answers' tree hashed in lanes | 4 | The BLAKE3 library has no stable call for many short inputs |
| The leader keeps what it has checked, and does not read its own entry back | 4 | It needs a second way into the table, which only a leader would run |
| Workers look ids and first nullifiers up | 2 of the core's | A maker's nullifier is known only to the table, so the core's look-ups would stay too |
| Followers check the signatures | 14 | It was given up for swaps, as the leader would sign on another machine's word |

The second copy of the table has since been replaced by [a frozen one](../docs/internals/sequencer.md), which stops no receipt.
