# Why orders waited for the sequencers' leader

## The problem

After the leader's [rounds](leader-intake.md), commit 4a406da0 ran on separate machines of 8 cores. Its leader used 3.4 cores at 5,000 trades a second, and 4.7 at 14,000.
At the higher rate a receipt's p99 was 200 to 500 ms. A model found four causes in that run's metrics, in profiles and in the code.

1. Each desk that starts lists its orders and looks up its notes. Those were two calls to the leader, and two Ed25519 signatures that were checked singly. Such checks took 16% of the workers' time.
2. A list weighed 256, as much as its longest page, and an entry is full at 512. So there were 2,000 entries a second, though the intake makes about 330 rounds.
3. One worker checked up to 192 commands, which was a whole round. By calculation that takes 3 ms at 14,000 trades a second, and other cores were idle meanwhile.
4. The busiest exchange lost three cores to its host. Its commands took 28 ms, against 17 at the others. Its [window](bugs/burst_stops_fills.md) allowed a round trip and 15 ms,
   so it held orders back from a leader that had room for them. Items waited a mean of 18 ms in its lines, against under 1 ms elsewhere.

## What was changed

- In an entry, a list weighs as many as the rows that it would show, and at least 4.
- A worker's job has about 48 commands.
- The window allows a round trip and 30 ms. To keep refusals within 100 ms, an overloaded exchange sheds an order after 40 ms, where it had waited 50.

## Shared calls

These are for the first cause. A gateway gathers reads, lists and bars into calls of up to 32, and short look-ups likewise. The leader checks a call's signatures together.
A question waits only while an earlier call is under way, and for at most 8 ms. It joins only a call that has not begun, so its answer is as fresh as before.
The shared look-up asks only which nullifiers are spent, so one client's look-up in the archive cannot delay the others'.

With it and the lists' new weight, one run on six overloaded cores had 2,925 entries, against 5,092. About 1,650 of each were plain moves. That machine was too busy to show a change in CPU time.

It passed the tests of sequencers, gateways and exchanges. But simulator seed 1467 broke `CapacityIsUsed` on one build with it, and seed 1124 broke `NoQueueStands` on a later one.
The simulator makes none of these calls, so the patch's two idle tasks probably only changed those seeds' luck. That was not traced.
Both seeds had faults of their own, [one](bugs/abandoned_resends_fill_link.md) and [another](bugs/parked_resends_fill_log.md). Once those were fixed, the simulator's tests passed with the shared calls, and they were taken.

One run on separate machines had the patch, the three changes and [the publisher's fix](bugs/requests_hold_up_the_publisher.md). It carried 24,000 trades a second for 50 s with none refused, at a p99 of 96 to 275 ms and 5.0 of the leader's cores.

## What each change gains

These are three alternate runs each of `benches/whole-path.sh`, at 5,000 trades a second from 50,000 traders, on an idle machine of 32 cores. None has the shared calls, which were not timed alone. Nor were the window and the publisher's fix.

| Build | The leader's µs a trade, in seconds 10 to 15 | p99 then, in ms | Refused in the run |
|---|---|---|---|
| Before, at 4ab5cb66 | 544, 497, 530 | 372, 255, 122 | 18,574; 4,493; 0 |
| After, at 6c60659a | 504, 521, 508 | 125, 90, 142 | 0; 0; 6,555 |
| After, with the lists' old weight | 511, 530, 548 | 151, 116, 90 | None |
| After, with the old size of a job | 511, 533, 507 | 97, 94, 85 | None |

**So no gain in CPU time is beyond the noise at this rate,** and smaller jobs show no gain at all.

## Other options

| Option | Verdict |
|---|---|
| A stream from each gateway for questions, as was planned | Not built. It needs its own numbering, flow control and failover. Plain calls have those already, and can be shared too |
| A fixed pause between a gateway's calls | Not built. A wallet that follows a long line of notes would wait at every step |
| Gather plain moves, each of which has a parcel and an entry | Not built. It was a wrong guess from an overloaded run, which had 100 a second. At 14,000 trades a second there were 25 |
| A squaring of its own in the septic field | Not built. It needs 34 products in place of 49, which by calculation saves about 1% of the workers' time |
| Check an exchange's sign-ins and requests together | Not built. They were 2% of its leader's time in a healthy run. Its largest part, a third, is its traders' streams |
