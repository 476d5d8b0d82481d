# How `veil load` keeps sending through refusals

Wallets spend proceeds before they have a receipt, and a few makers are in most trades. So at any moment
the unanswered actions form one web, and a single refusal dooms everything built on it. All figures
are from a 32-core machine that was shared and, at a load average of 20 to 120, mostly oversubscribed.

## Undoing

A doomed action is parked by the sequencer for a second before it is refused. Waiting for that would
let its two traders build more trades on it, with more traders. So a refusal is followed at once through
every purse that it reaches, and each trade undone that way is signed again. That was reasoned, not
compared. An undone trade first waits 20 ms for its own answer, since an operator that is refusing
refuses it too.

| Fault, at 200 trades/s on a real cluster | Result |
|---|---|
| One of two gateways paused for 10 s | 4,320 signed again, none refused, all 2,000 traders exact |
| All sequencers, then all gateways, then all ledger replicas killed | 12 signed again, 3,423 refused, all exact |

The second run also showed that clients stay with the gateway that they failed over to, which would leave
a restarted one idle. The tool now renews its connections every 10 s.

## Locks

A trade holds both purses while it signs. With one at a time, two trades between the same traders could
each build on the other. A trade costs the tool about 200 µs of signing (147 for the offer, 90 of them
for the seal, and 51 to accept) and one signature check.

Against an operator in memory, 10,000 trades/s had a p99 of 1.2 ms. A burst of 50,000/s was not kept up
with: about 30,000/s got through, falling as the backlog grew. The busiest taker's lock is the likely
limit; by estimate it is held 70% of the time at that rate. Two ways to shorten it were tried, on 2 s
at 50,000/s, alternately:

| | Longest wait, two runs |
|---|---|
| **Blocking locks, sealing inside them** | 4.6 s, 3.8 s |
| Sealing outside the locks | 10.2 s, 4.7 s |
| That, with asynchronous locks | 8.8 s, 9.4 s |

At a load average of 50 those runs mostly measure the scheduler, and they gave no reason to leave the
simplest. They should be repeated on an idle machine. Several processes can load one cluster, each with
its own traders, and a burst of that size needs about 12 cores of wallet work in any case.

## Whose wait it is

Offered 50,000 trades a second, the tool reported waits of 20 s and could not say whether they were its own. It now records when each trade
left, as `send_lag_ms`. That showed at once that they were: on a busy machine, a burst of 20,000 a second left 1.8 s late at p99 while the tool used under 4 cores.

I blamed the purses' locks, as the section above does, since a thread that loses its core while it holds a maker's purse stops all the others. So each purse
became a line of jobs, which whichever thread is there serves (4a9d830). Fixed shards of traders and parallel waves were considered and not built,
because a trade needs two purses in one order.

That guess was wrong, or at least not the limit. `SEED=5 benches/one-machine.sh receipts 50000 50000 3 --proof-cost 0s --block-time 3s`, alternately on an
otherwise idle machine whose 32 cores the provers kept busy:

| | Send lag p99, three runs |
|---|---|
| Locks (17d5cfa) | 12.2, 6.7 and 8.5 s |
| Lines (4a9d830) | 11.1, 10.0 and 11.5 s |

A profile then showed the tool using about one core, with the gate's queues near the top. The gate holds a trade until the trades that pay for it have receipts.
It also kept each trader's payments in one token in order, so a held trade blocked its *other* trader too. That one is usually a maker, whose later trades then
blocked their takers, and the whole run advanced by one round trip at a time. No real maker waits for a customer's proceeds. Now the side that can pay sets its
payment aside and goes on, and only the side that is short waits (3f1dee6). Five loads on 8-core machines have since offered 90,000 a second between them.
Locks and lines have not been compared again with the new gate, so the lines are not shown to earn their place.

## Memory

A trade is written out once it and all before it are final, so memory follows the settlement lag and not
the length of the run. What stays is 8 bytes an action, a fingerprint of its place on the ledger, because
a receipt can arrive after its batch is final.

A run with 400,000 traders and 64,000 trades peaked at 1.2 GB. On 12-second blocks, funding took 160 s, of
which nine blocks are the inbox's limit on deposits, and recovering every trader took under 20 s.
