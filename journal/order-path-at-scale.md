# The order path on separate machines

## The questions

One machine cannot carry more than about 7,000 trades a second through exchanges, as the load tool and the provers fill it. So these need more machines:

1. Does a burst still [stop all fills](bugs/burst_stops_fills.md), and what rate can the sequencers' leader carry on its own 8 cores? A short run with no top-up of proofs answers that.
2. Is that rate sustained from 200 million nullifiers, with 30-second proofs and through failures, with exact balances and a valid audit?
