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

## The long waits after the loss of a site

On separate machines, receipts resumed 1.1 s after the leaders' site was paused, but some trades waited 29 s. A model reproduced that with `site-loss --pause` at 300 trades a second, where the worst wait was 12 s.

**A wrong guess.** It first looked for calls that waited for the dead gateway or member. A trace of every desk's calls showed none: 1.3 s after the pause began, all had gone to other nodes. The late trades were a few busy takers'.

| Cause | Fix |
|---|---|
| A taker had three assets in one note, and 25 orders a second. The new leaders were further away, so that note could carry only 16. But too few orders came in one round trip to count as a crowd, so it was never halved | An order that has waited for its note [halves it](../docs/internals/desk.md#many-immediate-orders) |
| The oldest order of a long queue was signed just before its deadline. It was declined as late, along with any halving, and kept the note until then. Over 200 orders waited, and almost none got through | Such an order gives way to later ones |

The second fix alone takes a simulated taker that cannot halve its note from no order done in five seconds to over 70, of about 80 that the note can carry. It does not let the first taker catch up, which takes the first fix too.
With both, at 130 trades a second among 200 traders, the worst wait was 3.6 s and waits were usual 3 s after the pause. Before, that load's busiest taker had a backlog that grew for as long as it was traced, which was 10 s. Each is one run on four cores of a busy machine.

## A busy second at a takeover

Four cores cannot carry enough trades to show the 12,800 refusals, so **their cause on separate machines is inferred.** A standby knows no capacity, and measures it just when it states every quote and all wallets search the log.
In the model of `overload_tests.rs`, nine of ten cases of a busy second around such a takeover refused nothing. In the tenth it began a second after the takeover, wallets had few notes, and 5,081 orders were refused. Now no overload begins for 3 s after a failover, and all ten are served within 1.9 s.

The cost is that a flood of four times the capacity which begins with a term is noticed after 3 s, and not 1.7. If its wallets hold orders back for lack of notes, it takes 9.8 s, as it did before.
A first version also kept the limits from falling during those 3 s, which made that 17 s.

## A crowd

`crowd` could not have passed on any machines, as all of its clients came from one address.

| Limit | Allows |
|---|---|
| A node keeps a quarter of its open files back | 15,000 connections at a hard limit of 20,000, and 49,000 at the 65,536 of `deploy/veil@.service`. Nodes raise their own soft limit |
| One address gets a quarter of those | 3,750, or 12,288 |
| A stream counts as 8 KiB of [its client's share of memory](../docs/spec/wire.md#connecting) | About 7,000 streams from one address, as was measured, and by calculation 18,000 from four. Clients with an address each do not meet this |

So the benchmark now divides the crowd among its load hosts, and ends at once if a limit is too low. A few hosts can show 40,000 clients only on three exchanges. One leader would need about 80 addresses.

A profile also showed that every handshake used P-384, which took about two fifths of the user time on both sides. An earlier fix had put X25519 first. But the library's server ranks P-384 above it, and so asked each client for another key share. P-384 is no longer offered.

| Clients, with the cluster and the loads on four cores | Result |
|---|---|
| 40,000 on three exchanges, with P-384 | About 8,400 had connected after three minutes, and one leader gave way |
| 10,000 on one, with P-384 | 7,000 connected, which is the share of one address. The rest dialled without end, and the lead moved once |
| 6,000 on one, beside 5,000 resting orders, without P-384 and at opt-level 1 | All reconnected, half within 7 s and the last after 18. No leader moved and nothing was refused, but receipts paused for 1.5 s |

The 18 s are untraced, and the cores were nearly full. A port that is bound to an IPv4 address lets only 128 connections wait to be accepted, where one on `[::]` lets 1,024, and no larger queue was tried. A client dials again within 0.4 s however often it has failed. That was left, as a member that starts counts on hearing from wallets within 2 s.
