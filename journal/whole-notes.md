# A wallet's only brief order rests on its whole note

## The problem

Five minutes of the reference traffic at about 20,000 trades a second had these moves for each trade: 0.106 renewals, 0.119 splits, 0.010 top-ups and 0.004 merges. [Sealed orders](sealed-orders.md) ended the renewals.
The twenty makers have at most 198,000 places to quote, which is 0.032 of those splits. The other 0.087 were for traders who make a single trade now and then, and those never end.

## The choice

An order that has its whole note locks the wallet's other funds whenever its row cannot be replaced. That is so while its exchange is down, its market is halted or it is suspended, and for other devices while it is a quote.
So the desk puts a split off only where the log itself bounds that wait:

- The order ends within a minute, which is a quote's default. The table ends it then, with no exchange. A cancel through a gateway ends it sooner.
- It is the wallet's only order, it only rests, and the wallet has no cancel on disconnect, which would be a sign of more to come.
- The note is marked for trading, so that a folder which cannot list the orders knows that it may be held. A deposit is therefore split as before.

The order's next row is split off, whether a new setting or another call's need of funds has asked for it. That one move frees all of the note's other assets. So the rule adds no move, and saves one whenever the order ends first.
A quote that is kept up is signed anew after half a minute, and pays its move then. It stays on the whole note only if that cannot pay for the split.

| Option | Judgement |
|---|---|
| Any only order, for any time | It would save the move of a day's limit order too. One small order could then lock a whole wallet for a day, to save one fee |
| That, and the desk cancels the order when its exchange is away | A command that ends meanwhile would lose its owner's order |
| That, and a gateway carries the replacement | It would also mend [the spare funds at a silent exchange](bugs/spare_funds_at_silent_exchange.md). It needs a new input for the table, which must first be shown to the exchange as a cancel is, and does not help in a halt. It was not built |
| Larger splits, which later orders reuse | Each trader still needs one for each asset that it sells, or about 0.025 a trade over 20 minutes, and more funds wait at a silent exchange |

[An earlier entry](moves-for-orders.md) dropped a rule for orders of a few seconds, as only the load tool has those. This one covers a daemon's default quote. **A limit order with the default life of a day gains nothing.**

## Measured

Each build made the same 9,888 trades of 2,000 new traders once, at 200 a second. Both runs found every balance exact.

| Moves | Before | With seals and this rule |
|---|---|---|
| Renewals | 1,526 | 0 |
| Splits | 5,666 | 5,308 |
| Of those, about so many were not for a standing quote | 570 | 180 |
| All others | 111 | 43 |
| For each trade | 0.73 | 0.54 |

The third row is the splits less the first fills of standing quotes.

## What remains

**A maker's first quote on a side still takes a move.** Each open order needs a note of its own, and a move adds at most one note. Only new circuits could change that. Such quotes are nearly all of a short run's moves.

These figures are calculated from the five-minute run, with a third of the other splits left. That share should fall in a longer run, in which more traders have taken before they make.

| Trades in the run | Makers' first quotes | Other splits | Top-ups and merges | Sum |
|---|---|---|---|---|
| 6 million, as in 20 minutes at 5,000 a second | Up to 0.033 | 0.028 | 0.014 | Up to 0.075 |
| 36 million, as in 20 minutes at 30,000 | 0.006 | Up to 0.028 | 0.014 | Up to 0.048 |

So the aim of 0.05 should be met by the long run at the peak, and is missed by shorter ones.
