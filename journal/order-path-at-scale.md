# The order path on separate machines

## The questions

One machine cannot carry more than about 7,000 trades a second through exchanges, as the load tool and the provers fill it. So these need more machines:

1. Does a burst still [stop all fills](bugs/burst_stops_fills.md), and what rate can the sequencers' leader carry on its own 8 cores? A short run with no top-up of proofs answers that.
2. Is that rate sustained from 200 million nullifiers, with 30-second proofs and through failures, with exact balances and a valid audit?
3. At 5,000 trades a second one run gave only half of its receipts in time, and the next gave all. The second was meant to be of d5424f75, but its build had not finished, so both may have been of 0039d8ca. Was the cause the code or the hosts?
4. What do three sites cost, and how long does the loss of a site or of a leader pause fills at that rate?
5. Can one exchange hold a million orders and 40,000 clients, and take 200,000 changes a second?
