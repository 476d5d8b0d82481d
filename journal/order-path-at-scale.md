# The order path on separate machines

## The questions

One machine cannot carry more than about 7,000 trades a second through exchanges, as the load tool and the provers fill it. So these need more machines:

1. Does a burst still [stop all fills](bugs/burst_stops_fills.md), and what rate can the sequencers' leader carry on its own 8 cores? A short run with no top-up of proofs answers that.
2. Is that rate sustained from 200 million nullifiers, with 30-second proofs and through failures, with exact balances and a valid audit?
3. At 5,000 trades a second one run gave only half of its receipts in time, and the next gave all. The second was meant to be of d5424f75, but its build had not finished, so both may have been of 0039d8ca. Was the cause the code or the hosts?
4. What do three sites cost, and how long does the loss of a site or of a leader pause fills at that rate?
5. Can one exchange hold a million orders and 40,000 clients, and take 200,000 changes a second?

## The runs

A model made each once, on machines of 8 cores. The quickest machines in a short trial got the sequencers and exchanges, except in runs 3 and 7. All but run 6 had a new chain and no top-up of proofs. [Another entry](figures-before-0.7.0.md#trading-through-exchanges) has more on the later ones.

| Run | Commit | Load | Result |
|---|---|---|---|
| 1 | 4a406da0 | 5,000 a second, then 14,000 for 60 s, on three exchanges | The two loads that were read had none refused. The p99 was mostly 50 to 100 ms, and then 180 to 550. The leader used 3.4 cores, and then 4.7 |
| 2 | The same nodes' code | 10,000 from the start, then 30,000, on six exchanges | It collapsed at once to about 5,000 fills a second, and never recovered. The host took 2 to 4 of the leader's cores |
| 3 | 4a406da0 | 5,000 on one exchange, with killed leaders, three sites and their loss | Each busy second had some 1,800 refused. Two loads [did not finish](bugs/load_steers_to_another_maker.md), and no balance was checked |
| 4 | ea945730 | 10,000 from the start, then 24,000 for 50 s | All was carried. No balance was checked |
| 5 | ea945730 | Independent makers, then a million orders | The rates were met and the waits were not. The clients [did not all connect](bugs/load_crowd_waits_for_old_leader.md) |
| 6 | 4d540862 | 7,000, then 20,000 for 20 minutes | 17,500 on average |
| 7 | 4d540862 | As run 3, on machines with AVX-512 | None was refused, and one fill was not as planned. It was ended before the last receipts were final |

Commit ea945730 was 4a406da0 with [the leader's changes and the shared calls](leader-waits.md), before they were rebased. Run 2 also switched the exchanges' window between 15 and 40 ms every 20 s, which showed nothing in its collapse.
That collapse led to [the publisher's fix](bugs/requests_hold_up_the_publisher.md). The hosts differed from run to run, so runs 2 and 4 do not prove that fix, and question 3 is still open. Run 3 was meant to have newer code, but that had been built only for AVX-512.

## The long run

It was planned at 30,000, and lowered when all of its machines turned out to have only AVX2. Eleven provers were restarted once by mistake, about 5 minutes in.

The three largest shares began to fall behind one after another, while their machines had idle cores and the nine others kept up. At the end they had 2.7 million trades unanswered. So the 50 s of run 4 say little about what lasts.
The cause was not traced. The tool holds a trade until those that pay for it have receipts, and signs a quote again only while no trade is under way on it, so one busy market may set the pace of many. A maker's desk that slows with its backlog would look the same.

A sustained run at a rate whose p99 is under 100 ms has not been made.
