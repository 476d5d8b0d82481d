# Waiting for orders that are briefly away

## The problem

Stops and takers read the listed orders as the market. But an order is unlisted for many passing reasons, and each reason that nobody had thought of was a bug.
The [first fix](bugs/requote_fires_stops.md) named two of them, and covered only stops. It also let any trader [hold stops back](bugs/flickering_bid_holds_stops.md) for good.

## What is built

Every order that is off the book has a reason, and one exhaustive match says for each reason whether the price still counts. [Inside the book](../docs/internals/book.md#absences) describes it.

| Question | Built | Weighed and dropped |
|---|---|---|
| What does a taker do at an absent price? | It waits, and the market's line waits behind it | Ending it there would refuse sound orders. Letting later orders pass would break time priority |
| What bounds a taker's wait? | 200 ms from its arrival, and one longer wait for the market in 5 s | A budget for each maker fails, as keys are free. With no longer wait, a distant maker could never replace an order that takers keep hitting |
| What bounds a stop's wait? | Its own account, which grows while it is held back and shrinks otherwise | Counting a price for as long as it stood would fail honest makers, who move theirs every few milliseconds. One account for the market could be emptied by a stranger |
| Does every absence count against a stop? | Not the first 200 ms of one that takers wait for | Counting all of it [fired stops](bugs/busy_maker_fires_stop.md) past a maker that signs each move |
| Which clock? | A watch that stops while the log owes a verdict or the member is paused | By the log's clock, a stall would use up the owner's time while it could do nothing |
| Where does an inherited quote count? | At its signed limit, since only the old leader knew its price | Sending prices to standbys would double the traffic of quotes, and would not survive the loss of all members |
| When does a silent quote end? | When its owner's late setting comes | A row does not say whether it is a mandate, which may rightly have no price for hours. A setting shows who sent it |

The accounts of stops are sampled every 20 ms. Exact accounts would visit every held stop at each change of a quote.

## What is left

A quote that is signed anew [no longer leaves the book](quote-stays-on-book.md).

- A taker that has waited all that it may passes a quote that is being signed anew for fewer fills, or an order that is between two rows for lack of fees. For the replacement of a quote that its owner has withdrawn, it waits no longer than that price stood, and 100 ms at most. `veil load` shows each price for an instant, and would otherwise hold up its own takers.
- A maker can add 200 ms to each of a market's takers, and a second more once in 5 s.
- The cost in throughput has not been measured. A taker now waits whenever the best order is being signed anew, which is common under load.
