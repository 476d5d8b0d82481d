# A steered trade filled on other terms

Fixed in `veil load`. Every such fill that was traced was right. A model saw it in two runs on separate machines, in each of which an exchange was at times overloaded. A third had one such fill, when the sequencers' leader was killed.

**How it showed.** In the first run, `veil load` waited five minutes for a maker to hear of a taker's fill, and then counted a broken promise. The tool was changed to check the taker's amounts first. In the next run it found at once that those were not the planned trade's.
Three of that run's twelve loads met it. The one of those that finished had one such fill, and two wallets whose balances differed from its model.

**The trace.** A model played traces on release 0.5.0, with four makers and 150 takers in one market. Every trade had a price of its own, so a restored wallet's balance names the quote that it met.

| Fault | Unplanned fills | What the restored wallets held beyond the model |
|---|---|---|
| The exchange was restarted twice, and each time the sequencer was paused for a second just after | 147 of 1,700 | One maker had exactly 63 more sales at the price of one of its trades, and another had 84. The twelve takers that were restored had paid those prices |
| The exchange allowed the tool 600 messages a second, and so dropped some | 2 of 400 | Both takers had paid the price of a trade from just before theirs, which was below their limits. That trade's maker had exactly those two more sales |
| The sequencers' leader was killed, at 200 trades a second | 0 of 1,200 | All balances were exact |

The other makers were exact. The fills of the runs on separate machines were not examined, so it is an inference that they had the same cause. One such fill does make exactly two wallets differ.

**Cause.** The tool moves a quote to a trade's price, sends the taker's order, and moves the quote away. It assumed that the three take effect together, which no exchange promises. A new leader keeps takers waiting, while quotes go on moving.
An exchange that is short of credit stops reading just before an order, and so leaves a quote at its price. An exchange may also drop the third message. The taker then fills within its limit, at a price that another trade's maker really quoted.
The tool left that fill out of its model. Nothing collected it from the maker's desk either, so the run then waited five minutes for that desk to close.

**Fix.** The tool pairs the taker's fill with whichever maker has the same receipt. The amounts must mirror each other, and keep to the taker's size and limit. The tool must also have shown that maker's quote at that price,
and the maker must not have been told that it had left before the taker's order began. The model and the traders' funds then take the fill, and the history gives its terms.

Preventing such fills would take one trade at a time in each market, which is [far too slow](../load-through-desks.md).

**Test.** `tests/repro/load_steers_to_another_maker.py` plays the first fault, and fails on 0.5.0. Its pause must fall after the makers have restated their quotes and before the exchange starts to match.
That succeeded in 10 of 13 loads, so it plays up to eight, checks each, and fails if no taker strays. The test of a trace with no fault requires that no trade strays.

**Cost.** After a fault, a trace's traders may end with other balances than its rows add up to. Each trade costs the tool one more task and a few locks, which was not measured.
