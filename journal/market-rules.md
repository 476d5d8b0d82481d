# Ticks, least values and a book that cannot be filled for free

## The problem

An ask of 1999.999999999 went before one of 2000 and got the same money. An ask worth 0.01 USDC set the shown price, and cut a market
order to nothing. Four fills of 0.02 USDC ended a quote of 100 ETH. And 4,089 orders of 2,048 links, which paid no fee, filled the book in
23 s, after which it refused everyone.

## Defaults without prices

Any two tokens make a market, and the exchange does not know what they are worth. All of this was reasoned.

| Default | Judgement |
|---|---|
| A tick of 0.01 | Right for ETH/USDC, and 30% of the price in ETH/BTC |
| Five significant digits | Works at any price, but refuses 59999.85, which the example bot quotes |
| **Either of the two** | Both work, whichever way round the market is named |
| A least value of one quote token | One BTC in ETH/BTC |
| **A whole token or a million base units, on either side** | 1 USDC in ETH/USDC, and 0.01 ETH in ETH/BTC. An absurd price passes it, but only far from the market |

Tokens with no decimals get no tick, since two for three is a natural price there, and traces have such prices. Immediate orders get
none either. They never hold a place, and a market order's limit is not round.

A remainder below the least value ends. Hiding its price instead would leave it to refuse quotes that cross it, for no reason that their
maker could see.

The least value alone does not protect a quote, as four fills of 1 USDC still end it. A least fill in proportion to the quote would make a
shown price untradeable for small orders. So the daemon puts the rest back. It does so as a new call and not with `Renew`, because a call
can also borrow a new note.

## A full book

| Option | Judgement |
|---|---|
| A longest lifetime | The same client sends them again |
| A limit for each key or address | Both are free |
| Evict the largest orders | An honest order of 256 links is as large as a hoarder's once he adapts |
| **Halve the longest chains, down to eight links** | No order ends, and each gets an equal share |

Filling the book now takes 600,000 orders, each on a note that cost a fee: about 960 FEE spent, where before none was. It then still takes
immediate orders. That bounds the attack and does not end it.

## Old logs

A log of 0.3.0 must give the same matches, so none of this may apply to it. The rules need the tokens' decimals, which the leader now logs
before it serves anyone. They are off until that entry, so no version is checked anywhere.
