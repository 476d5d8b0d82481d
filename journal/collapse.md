# Why a full leader collapsed

A model traced and fixed this on one machine. [The runs on separate machines](where-time-goes.md#the-collapse) are the problem: a leader that was slightly too slow carried a third of its capacity for good, and no exchange saw an overload.

## Method

One sequencer had 0.6 of a core, as a real-time thread took the rest of every 4 ms. Two exchanges, the other nodes and the load had seven more. The load was one of the large runs' twelve shares, with 5,000 or 20,000 traders.
The builds were lightly optimized, and other work on the machine moved the capacity between about 1,200 and 1,700 trades a second. So counts can be trusted, and rates only roughly. [A patch](collapse-counts.patch) counted the exchanges' commands by kind.

## The cause

**The log's work for a trade rose with its wait, and the queue stood where no exchange looked.** One run showed both states at the same 1,670 trades a second.

| For each fill | Full | After an overload had cleared it | Why it grew |
|---|---|---|---|
| Fills a second, and a pass | 744, and 228 ms | 1,612, and 49 ms | |
| Takers' orders and matches | 2.2 | 2.0 | |
| Makers' quotes | 0.66 | 0.28 | Trades that were tried again, and used-up quotes with trades still under way |
| Cancels | 0.90 | 0.09 | A desk repeated each after 100 ms |
| Reads | 0.96 | None | A desk read every order that waited for a note, once a second |
| Abandons, declines and closes | 0.57 | None | Orders that were signed too late |
| All | 5.4 | 2.4 | |

Each repeated cancel and each read also went through a gateway, which those counts omit. The reads are the worst kind, as they grow with the backlog and not with the rate.

Wallets hold orders back while their notes are in use, so a slow log gets fewer orders. [The window's slack](window.md) let all of those through, the lines stayed under their limit of a second, and the backlog grew inside the wallets for 12 s.

The slack did not go in an overload either. The rate of a real log dips under 60% of its best about once in two seconds, each dip passed for starvation, and each renewed the slack for 5 s. The model's log had no such dips.

## What is built

- A desk waits twice as long as its exchange last took before it repeats a cancel or a setting, up to 500 ms. That is also the longest that a dishonest exchange can now keep a cancel from the gateways, where it was 100 ms.
- A desk does not read an order that it has never signed, if no other folder can have had its id.
- The slack is taken back once every parcel has queued at the log for 1.5 s, even with no overload.
- A line that stands at 200 ms for 3 s is an overload.
- A dip counts as starvation only in the first 1.2 s without slack, or if it lasts as long.

These runs alternated, once each, with a burst of 21 s. The later build also gives busy takers more notes, and does not sign their late orders.

| Offered a second | Fills a second: before, and now | In the last 12 s | Commands a fill | Served p99 in the last 10 s |
|---|---|---|---|---|
| 1,900 | 630 and 1,050 | 780 and 1,150 | 3.9 and 2.5 | 11 to 16 s, and 0.5 to 0.6 |
| 3,100 | 670 and 1,310 | 760 and 1,510 | 4.3 and 2.6 | 5 to 6 s, and 0.9 to 1.0 |
| 6,300 | 800 and 1,240 | 830 and 1,370 | 3.7 and 2.6 | 5 to 7 s, and 1.0 to 1.2 |

The two changes to the desk were run once with a slack that still never went. They took the worst stretch from 5.4 commands a fill to 3.3.
In another pair of runs, no slack at all carried as much as the full slack, at a pass of about 130 ms in place of 210. So the desk's changes save the rate, and the exchange's shorten the wait.

A sequencer with three cores that was stopped for 70 ms of every 130 refused none of 1,150 trades a second, either before or now.

## What still misses

With 0.75 of a core the leader carried 2,700 trades a second of 6,300, at a p99 of 280 to 430 ms, and nearly all refusals took under 15 ms. Waits were usual 2 s after the burst, and every balance was exact.
**But the burst's first 6 s carried only 40% of that, and orders waited up to 5 s.** The first exchange needed 1.3 s to see the overload and the second about 5 s, as the makers' new quotes and the takers' notes held most of it back.
A ticket says when its call came, so an exchange could see that hidden wait. That was not tried, as any client can set the time.

In two of the three runs a pass still took about 200 ms. Dips during the trial probably gave the slack back, which was not traced.

On 26 separate machines, one run at 789e0699 offered 48,000 trades a second for 50 s. It carried 32,000 on average, at 2.9 commands a fill, and the exchanges refused most of the rest.
But its best five seconds had 42,000 and its last ten 28,000, at a p99 of 4 to 5 s. A pass took 150 ms, of which the log had 58, so some slack stayed there too.
Admission also closed at times for its one prover, which can pass for starvation. That run was too short to show whether the fall goes on.

## What grew over ten minutes

The fetched files of the long runs have no metrics from after their start. So these counts come from drawing one share of the reference traffic at 24,000 a second, with the load's rules for makers and no cluster.

| Minute | The 20 makers' quotes | Other traders who keep quotes, and their quotes | The 20 makers' trades that need a brief quote for lack of stock |
|---|---|---|---|
| 1 | 8,400 | 1,100, and 2,100 | None |
| 5 | 13,700 | 3,600, and 7,800 | None |
| 10 | 15,300 | 5,000, and 13,100 | 0.8% of all trades |
| 18 | 16,000 | 6,100, and 19,400 | 3.9% |

The load never withdraws a standing quote, so twelve shares have about 340,000 after ten minutes. That explains most of the 480,000 open orders. Whether it explains the sequencers' 5.8 GB is not known.

Two things add to the leader's work as a run goes on, and either could have tipped a nearly full one. Makers' stocks first wander under the load's bound of 64 largest trades at about ten minutes.
And by then 60,000 casual makers each keep a desk running, which lists its orders and looks its notes up once a minute, and renews its guard at every exchange each second. Their quotes are met again about 50 times a minute in a share.
Both are choices of the load that a trader could make, so they were left as they are. A long run needs room for them.

## What failed

| Guess or option | Result |
|---|---|
| Takers miss their quotes because they wait on the book behind a replacement | They do, but only 2% of them here. Those were one retry in nine |
| The makers' brief quotes for a used-up standing one are the cause | They were 6% of trades at a pass of 200 ms. They last only until the trades on the old quote are over, so they were left |
| Judging a shrinking window by the orders that go on | Those fall by a quarter while it shrinks, which passed for starvation. Outside an overload the judged orders count |
| Judging it by those in an overload too | It sees starvation later, and a stalling log carried 89.6% in the model |
| Keeping only the slack at which no queue stands | A stalling log was overloaded and carried 68 to 74% in the model |
