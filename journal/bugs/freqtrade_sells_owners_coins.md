# Freqtrade sold its owner's other coins

A model found this in 0.7.0. It bought 0.05 ETH and sold 0.40, as its market exits traded in part.

**Cause.** Such an order was `canceled`. Freqtrade books a new exit only if it is `closed` or `expired`, and later fetches only open ones. It books no stop that has ended when it is placed.

**Fix.** What the exchange ends is `expired`. A new stop or cancelled order that has already traded and ended has no status, which makes a bot fetch it. A program that expects `canceled` of an IOC or FOK order must change.

**Test.** `tests/repro/freqtrade_sells_owners_coins.py`.
