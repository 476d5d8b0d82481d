# An exchange can spot the fills of a note's later quotes

A model found it by reading.

**Cause.** All quotes on a note lead to the same keys, and a fill posts the key that it spends. So an exchange that has seen one quote knows the keys of as many fills as that had links, wherever they are made.

**Open.** No fix was built. The shared keys are what [bounds an exit](known-22-exit-after-quotes.md), which would otherwise have to revoke the keys of every quote.

**Now.** Quotes are standing orders, and the test that was expected to fail went with the shared keys. The leak remains in another form: whoever is shown an order can spot the later legs of its line.
That is among the [limits of standing orders](../../docs/spec/standing-orders.md#limits).
