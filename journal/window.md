# Telling a slow log from a full one

A model designed this against the model of the log in `crates/exchange/src/matcher/overload_tests.rs`. [On separate machines](where-time-goes.md#the-other-loads) it ended the refusals of three sites. It also hid a full leader, and [was changed for that](collapse.md).

## Problem

[On separate machines](where-time-goes.md), an exchange refused 30 to 75% of 5,000 trades a second while the sequencers' leader used 1.1 cores. That happened with the leaders in two sites, and when the leader's host took half of its cores.

The window is 64 orders and what the log judges in an *aim*, which was a round trip and 30 ms. If orders take longer than the aim for any reason, the rate settles at 64 orders for each such excess. An excess of 37 ms leaves 1,700 a second.
The spacing then takes that for the capacity. A full log looks the same from the exchange, as its wait is also the aim and the time for 64 orders. Only what happens to the rate when the window changes tells them apart.

## What is built

The aim has a *slack* of up to 150 ms. It grows while the window holds orders back, at a quarter of the time that passes, so a real burst is seen before the window has swallowed much of it.
An overload takes the slack back, which is the experiment. If the rate then falls under 60% of the capacity, the log was starved, and the slack returns for 5 s. That is not judged in an overload's first 800 ms, when declines take the log's time.

The model's log can carry 12,000 orders a second, and stalls for part of every 130 ms. The steady load is 5,600 a second, and the burst is four times the capacity.

| Round trip, checks and stall, in ms | Steady load refused: before, and now | Carried in the burst: before, and now |
|---|---|---|
| 5, 25 and 70 | 52%, and none | 22%, and over 90% |
| 5, 25 and 100 | 86%, and none | 6%, and over 90% |
| 40, 25 and 70 | 70%, and none | 15%, and over 90% |
| 5, 45 and 70 | 60%, and none | 19%, and over 90% |
| 5, 80 and none | Not run, and none | Not run, and 93% |

**The price** is paid in an overload of a log that stalls, where served orders have a p99 of 285 to 380 ms. A log that does not stall has 175 to 225 ms beyond its round trip.

## What failed or was dropped

| Option | Why not |
|---|---|
| Adding half of how far recent waits have swung ([the patch](window-swing.patch)) | A starved window sends in step with the stalls, so its waits hardly swing. Seven of twelve cases still refused 14 to 79% |
| The least recent wait as the floor | Several exchanges never drain the log's queue together, so each takes the others' queue for the floor |
| A larger constant than 64 | It is a second of queue on a small cluster, and it multiplies with the exchanges |
| Calling the log starved under 70% | With four exchanges, one's share dips that far by chance. The p99 of a plain overload went from 207 to 278 ms |
| Judging that from the overload's start | The first declines always passed for starvation |

## A spacing that swung

Real orders come some time after their wallet has let them pass, and the model had no such delay. With 100 ms of it, the spacing swung for the whole burst. The estimate of the senders now follows each period with a weight of 0.1, where it had 0.3.
It keeps 0.3 while a stream is being shed, as with 0.1 senders that ignore the spacing left only 89% carried.

| Delay | Carried: before, and now | Served p99, in ms | Orders that got no signed answer |
|---|---|---|---|
| 30 ms | 98 and 99% | 172 and 170 | None |
| 100 ms | 90 and 97% | 383 and 184 | 9,100 and 1,700 |
| 200 ms | 91 and **79%** | 419 and 209 | 113,000 and 4,900 |

Both columns have the slack. These waits count from an order's arrival. With a delay of 100 ms or more, the refusals' p99 still misses its target, because of the orders that were under way when the burst was seen.
