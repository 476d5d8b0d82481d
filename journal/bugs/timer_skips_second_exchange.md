# `/cancel-after` left the orders on a second exchange

Found by a model, testing the released code on real processes.

**How it showed.** An order on the second exchange sold 1 ETH 5 s after the timer ran out.

**Cause.** The daemon set the timer on its first exchange only.

**Fix.** The daemon keeps a stream to every exchange of its connection, and sets the timer on each.

**Tests.** `tests/repro/timer_skips_second_exchange.py`.

**Cost.** The call fails while any exchange is out of reach, though it still sets the timer on the others.
