# Losing a leader at the peak

A model traced and built this on four shared cores, with most crates at opt-level 1. Its times are rough, and **nothing here was run at 5,000 trades a second.**

## The problem

Receipts may pause for 0.5 s when a node is lost, and nothing may be refused. At 5,000 trades a second on separate machines, release 0.6.0 missed both.

| Fault | A leader was back after | Pause | Refused |
|---|---|---|---|
| The sequencers' leader is killed | 0.1 s, but the exchange only after 1.6 s | 2.3 s | 9,700 |
| The exchange's leader is killed | 1.0 s | 1.5 s | 6,200 |

## Where the time went

| Cause | Cost | How it was found |
|---|---|---|
| A new term made an absence for each quote and staged it, and each guard staged all of its maker's quotes again | 763 ms and 179 ms for 60,000 quotes. Taking over had cost 22 to 40 ms before there were [absences](absences.md) | The book's example `timing` |
| A new leader of the sequencers ended every term | All of that, after taking every quote off the book. Every desk also searched the log | Reading |
| The load tool's quiet desks heard of a new leader only at their next turn, and takers waited for their quotes | Up to 1 s. It fits the longest waits of 1.2 s at any low rate | Reading |
| A member left a paused leader of the sequencers after 500 ms, and then asked that same replica first | 800 ms | Reading |
| Every market stood still at the start of a term | 100 ms | Reading |
| A dead maker or an unused mandate | 4 s in its market | A known issue |

**A wrong guess.** The model first blamed only the waits for makers, and the runs at 200 trades a second agreed, because they had 2,900 orders. But no wait explains why the new leader took a second to *say* that it led. Only timing the book at full size showed that.

## A term outlasts the sequencers' leader

The table already had each term and its next command, and takes a parcel only once. So resuming needs no new entry in the log, and the matcher does not even hear of it.

| Question | Built | Weighed and dropped |
|---|---|---|
| How does the term go on? | The member names it on a new stream, and sends its unjudged parcels again | A new claim that keeps the quotes would still drop the matches in flight, and make every desk speak again |
| Who tells traders of the entries that the dead leader had committed? | The new leader signs them again, from the recent entries that its clerk keeps | The followed stream has them unsigned. A taker would then wait a second to ask, and a maker up to a minute |
| When are the copies sent? | At once, and the table's `OutOfOrder` for a copy is ignored | Asking first costs a round trip, and the old stream may still have parcels on their way |
| What keeps a standby from winning the race? | A new leader counts the term's member as silent for 300 ms | Logging each claim at once, as before |
| How is a paused leader left? | After 100 ms of silence, the *other* replicas are asked every 10 ms. Only a leader accepts, so a false alarm changes nothing | Claiming again, which cost a term whenever the leader was merely slow |

The member logged its resumption 3 to 19 ms after the new leader's epoch began, in five runs. In the one pause on cores that were not overloaded, the longest gap between receipts was 194 ms.

## A standby is ready

A standby keeps an absence for each order that needs its owner, with no time of its own, and the start of its term dates them all at once. One alarm replaces each guarded order's own.
These are single runs of `timing`, with 60,000 guarded quotes among a million rows, at opt-level 3 on a busy machine.

| Step | Before | After |
|---|---|---|
| Taking over | 763 ms | 60 and 86 ms |
| Hearing 20 makers' guards | 179 ms | 51 and 72 ms |
| Stating every quote | 372 ms | 542 and 729 ms |
| A later change of a quote, which this leaves alone | 6.9 µs | 5.4 and 7.6 µs |

Stating is slower than it was. It now sets each quote's alarm, where a guard's earlier alarm used to put that off for four seconds. The noise is too great to say whether that is all.
**One `Set` for each quote is the floor of this design,** which is 260 ms for 60,000 at the 4.3 µs of [an earlier run](order-book.md#speed). A market trades as soon as its own quotes are stated.

| Whom do takers wait for? | Verdict |
|---|---|
| Nobody, as standbys are sent every price | It triples the traffic of quotes. A standby also cannot know that it has the last price without asking the maker |
| Nobody, after 200 ms | It brings back [a loss](bugs/failover_passes_slow_maker.md): a taker sells at 1,500 past a paused maker's 2,000 |
| **After 200 ms, only makers that are signed in** | Chosen. Wallets keep a stream to every member, so a maker with none is gone. Stops wait for all, as before |

The pause of all markets at a term's start served only to keep orders from resting across unstated quotes. Now only those orders wait.

## End to end

These are `benches/targets run failover --rate 200 --traders 2000`, once each. The figures are for the two seconds around the fault, and nothing was refused.

| Fault | Longest wait | Trades that waited over 250 ms |
|---|---|---|
| The sequencers' leader is killed, before | 1,164 ms | 76 |
| The same, after | 130 ms | 0 |
| The exchange's leader is killed, before | 1,209 ms | 115 |
| The same, after | 240 ms | 0 |
| The sequencers' leader is paused, after | 403 ms | 26 |
| The exchange's leader is paused, after | 1,128 ms, with a gap of **637 ms** between receipts | 133 |

Six more runs, three of each version, met a machine with no idle cores. Both versions then refused hundreds to thousands of trades, before the first fault too, so their waits say nothing. Every balance was exact in all runs.

## A paused leader of an exchange

A standby led after 310 to 340 ms, which left too little of the half second for stating the quotes. A shorter fixed time would depose a leader at each hiccup of a busy host, and that costs every quote its place.
So a leader may now be silent for three times as long as it has lately been, between 150 and 300 ms. A new one gets all 300, and members send a pulse every 33 ms.

| Build | Longest gaps between receipts, at two pauses |
|---|---|
| Before | 420 and 475 ms |
| After | 303 and 304 ms |

Each row is one run of `failover --pause` at 200 trades a second, on four cores of a busy machine. Nothing was refused. On separate machines at 5,000 a second the pause was 0.8 s before this change, so **the target is probably still missed there.**

An exchange also excused only the length of a pause before it called a queue an overload. In the model, a busy second that met a slow new leader of the sequencers was then refused in part. A resumed term now gets the 2 s that a new term gets.

## A maker that says nothing

Takers cannot both get a silent maker's price and not wait for it, as only the old leader knew that price. `failover_passes_slow_maker.py` requires them to wait for a paused maker. But the kernel can tell a lost machine from a paused program, because only the second still acknowledges packets.

The roll is now called every 200 ms, and a stream does not count once two resends to it have timed out, or once it has been silent for the 4 s of a guard. In `lost_maker_holds_market.py` a sale used to expire untraded, and now fills after 0.7 to 0.8 s.

Logging each price that has stood for a while would let a new leader trade on a hung maker's quote. It was not built. The next change of such a price would have to wait for the log, and a maker that hangs just after a change would still hold its market.

## What is left

- A maker whose program hangs while its machine answers still holds its markets' takers, [for up to 4 s](#a-maker-that-says-nothing).
- A leader that is cut off from the other sequencers, but not from the exchange, is left only when its lease of 400 ms ends.
- The missed entries come from the clerk, so a resumption waits while that copies the table for a snapshot.
- A standby learns of its grant through the replica that it follows. On overloaded cores that seems to have taken over a second.

## One of several exchanges is cut off

[The earlier fix](bugs/leader_cut_from_exchanges.md) left this case, so that a dishonest exchange could not move the sequencers' lead. A move now costs the other exchanges only a handover, and a leader heeds this lack only after 20 s in the lead.
It is a second, milder need. With only one, an exchange that is down for all replicas would hide that the leader is cut off from the rest.
