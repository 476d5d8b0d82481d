# Credit at the gateway

This entry replaces the credit, the beat and the client's rounds of [one core, credit and parcels](core.md).

## Problem

Twelve limits could hold or refuse a trade, and they still failed together. With `--faults burst,reset-connections`, one simulator seed in twelve wasted
the link's capacity, and in seed 36 receipts waited 28 s. Two harness seeds had seen the leader pass 1 GiB. A paused gateway kept half of all trades waiting over a second.

Resends were outside every limit. A gateway sent all that it had to each new stream, whatever its credit. In an overload it turned resends away, so they came back behind their own
descendants. The client's rounds, its doubt and its holding back of new actions were patches for that.

## Decisions

| Was | Is | Why |
|---|---|---|
| The leader's credit, with a baseline, a gain and a clock for transit; and the gateway's own window | One credit at the gateway: what was answered in the last 250 ms | It sees the whole round trip, and outlives a stream |
| Resends went at once | They take credit too | A new stream can no longer add to a full log |
| A cap on the log, and no credit while it was a second behind | One cap, past which the leader refuses | The old two only moved the queue |
| Resends were turned away, and the client sent them in rounds | They keep their place in the line | Their order holds, for any client |
| Two growth detectors, a least length, and an excuse for new leaders | One detector, whose period lasts until the line moves | No seed needed the others |
| The leader's beat | The clock's | A clock that is wrong only wastes some capacity |
| A client waited 7 s for a silent gateway | 500 ms, with pulses from a gateway that is only waiting | An election must not make every client move |

Seven limits are left: the client's rate, the line, the credit, the session's guard against a gateway that ignores its credit, parking, the leader's cap, and admission. Replication has its two as before.
The path's files had 70 constants for it in 21 files. They have 39, and the 25 that depend on each other are in `crates/api/src/limits.rs`. Three queues went: the client's backlog of rounds, its
hold on first copies, and the follower's wait for parcels. The stream of reports came in place of a call for each parcel.

## What it costs

In a lasting overload a receipt now waits for 250 ms of credit and part of a 400 ms beat. Before, it was 60 ms and part of 50. The unit tests' bounds were moved to match. In return, a second that
is a quarter over capacity is admitted whole. Provers limit a lasting overload long before the receipt path does.

A log whose commits take over 250 ms now carries only 32 actions for each gateway and commit. The old limit for that was 500 ms. A client that marks everything as a resend goes ahead of first copies in an overload.

## What went wrong

- **A beat of 50 ms let in mostly doomed trades.** What a client signs before a refusal reaches it is built on the refused trades, and stands at the front of the next line. At five times the capacity and a
  round trip of 20 ms, the front was all that got in. Seed 9 of `burst,power-cut-all` gave 12 receipts a second on a link that carries 50. Real clients are further away than that, so the beat is now 400 ms.
  We tried 200 ms first. Seeds 9 and 50 still failed with it, probably as both clients end up at one gateway there.
- **The longer beat then cost the leader its lease.** Parcels and entries became larger. On a slow link every heartbeat comes back too late to count, so the lease rests on appends, and two of 12 KB took over
  400 ms. Entries now hold four actions until the log has shown that it is quick, and an append is a quarter of the follower's window. With eight
  actions, 5 seeds of 16 failed, and 2 of 6 even with the smaller appends.
- **Resends that keep their place also kept it after their stream had ended**, and took the link from their own next copies. They are now dropped when they reach the front.
- **We could not make seed 222 fail again** with 0.3.0, in one try. So its cause is inferred: each new stream put the gateway's whole backlog into the leader again. Both seeds now pass, with sequencers of up to 823 MiB on a machine of 32 cores.

## Tombstones

Free resends with the last possible expiry filled the table of refused resends for years. Expiries over 300 blocks away now get half of it. Only the leader applies that rule, because a rule in the log would
change the verdicts on old entries. A flood of near expiries can still fill the rest, but only until an hour after it ends. A table that is full already stays so.

## Can the waits of 0.3.0 come back?

[A review](changed-tests-review.md) found that an overload's waits had gone from 220, 75, 70 and 100 ms to 450, 400, 400 and 700. All four follow from the beat. We did not restore them, because a short beat wastes the capacity.

After each refusal, whatever its client signs in the next round trip is doomed, and stands first in the next line. At `k` times the capacity, only the first `1/k` of each beat's arrivals get in. So about
`k` times the round trip, over the beat, is wasted. We measured that in a model of one gateway that serves 10,000 a second, with twenty makers who each sign one chain. Each cell has the share of the capacity that gave receipts, and the p99 of the wait in line.

| Client's round trip | Offered | Beat of 50 ms | 100 ms | 200 ms | 400 ms |
|---|---|---|---|---|---|
| 3 ms | 2 times | 92%, 25 ms | 96%, 50 ms | 98%, 99 ms | 99%, 198 ms |
| 3 ms | 5 times | 80%, 40 ms | 90%, 80 ms | 95%, 159 ms | 97%, 317 ms |
| 20 ms | 1.3 times | 50%, 12 ms | 75%, 23 ms | 87%, 46 ms | 93%, 91 ms |
| 20 ms | 2 times | 24%, 25 ms | 62%, 50 ms | 81%, 99 ms | 90%, 198 ms |
| 20 ms | 5 times | 0%, 40 ms | 5%, 80 ms | 52%, 159 ms | 76%, 317 ms |

No beat keeps a p99 of 75 ms and serves a client 20 ms away at five times the capacity, which the simulator's bursts demand. The old test passed because its actions had no chains. A beat that adapts to the waste
would pass that test too, and would be as long as today's whenever there are chains, so we did not build it.

The old bounds also gave a busy second about 360 ms before a refusal: 143 at the leader and 220 in line. In [the latest measurements](cheaper-receipts.md) several busy seconds of 150,000 waited longer than that on shared hosts. They would have been partly refused.

Of the credit's bounds, one is back. An answer within 50 ms earns a quarter more, so a leader that keeps up leaves over 3,000 again. Two are not:

- **256 actions for a quiet gateway** take 5 s on the slow link of the simulator's bursts, which is all the time that a gateway has to answer.
- **A queue of 143 ms** needs an estimate of what a commit takes with no queue. The leader could leave parking out of that, and a gateway cannot. We did not try it.
