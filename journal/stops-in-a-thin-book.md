# Stops in a book that is refilling

## The problem

A model's script halted a market for two seconds, while a maker set a bid of 2,000 five times a second. When the halt ended, a stop at 1,900 fired and sold at 1,500.

The exchange refuses a setting during a halt, and a refused setting ends its quote. That left an [absence](absences.md) of one second, which ran out during the halt. The earlier fix, `await_halted_quotes`, waits only for
quotes whose rows still exist. The same gap was there whenever makers could not place prices: a quote expires or a guard lapses during an outage, a new tick refuses a setting, or the operator refuses the move that a quote needs.
In each case the row is gone, so no rule about single orders can know of it.

## What is built

The rule belongs to the market. No stop is triggered while makers are kept out, or for four seconds afterwards. [The manual](../docs/spec/matching.md#stops-in-a-book-that-is-refilling) lists the occasions.

| Question | Built | Weighed and dropped |
|---|---|---|
| How long? | The four seconds that a new leader already gives a silent maker | As long as the interruption lasted. A halt of 100 ms ends a quote as surely as one of an hour |
| What if interruptions follow each other? | The wait is charged to the stop's own account, which stands still while trades are refused | A deadline for the market alone. An overloaded operator refuses and accepts many times a second, and would hold every stop for good |
| May a stop fire early if it was not reached when the market reopened? | No | One small bid that had stayed would then be enough to fire it on the thin book |
| Should a quote survive a refusal during a halt? | No | It would not cover plain orders, expiries or guards, and a refused setting must leave nothing standing |

## Suspended orders

After an unproven break, each owner resumes its own orders. A stop's owner may do so hours before the makers do, so no fixed time is right. The book knows the suspended prices, and they hold a stop with no time limit.

That alone would be a loss too, because one abandoned bid would disable every stop below it until the bid expired. So a suspended price stops counting when live prices contradict it: the market has been seen
above the stop, or an ask stands at the stop's price. A fill at the low bid was rejected as evidence, since any seller into the thin book would then fire every stop.

One case is left. If a market has only bids, all below the stop, and a higher one stays suspended, the stop waits. The book sees the same whether the market has fallen or that maker is late.

## Cost

A stop fires up to four seconds late if the market really falls just after one of these occasions. It still trades within its own limit.

## Tests

`halt_fires_stops.py`, and in the book `a_stop_waits_four_seconds_for_makers_that_were_kept_out`, `refusals_that_come_and_go_hold_a_stop_for_four_seconds_of_trading` and
`a_suspended_price_holds_a_stop_until_it_ends_or_the_market_shows_where_it_is`.
