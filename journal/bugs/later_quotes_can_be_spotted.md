# An exchange can spot the fills of a note's later quotes

A model found it by reading.

**Cause.** All quotes on a note lead to the same keys, and a fill posts the key that it spends. So an exchange that has seen one quote knows the keys of as many fills as that had links, wherever they are made.

**Open.** No fix was built. The shared keys are what [bounds an exit](known-22-exit-after-quotes.md), which would otherwise have to revoke the keys of every quote.

**Test.** `an_exchange_that_saw_one_quote_cannot_spot_the_second_fill_of_the_next` in `veil-wallet` is expected to fail.
