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
