# Opening a feed hid a price change from other feeds

Found by a model, testing the released code on real processes.

**How it showed.** A feed kept an old ask when a second one opened within 50 ms of the change.

**Cause.** A repeated `Watch` marked the present prices as shown, and sent no event.

**Fix.** It sends the event if they differ from those last shown.

**Tests.** `tests/repro/second_feed_hides_price.py`.

**Cost.** None.

**Not taken.** Leaving the mark alone would strand the second feed if the price moved back before the next push.
