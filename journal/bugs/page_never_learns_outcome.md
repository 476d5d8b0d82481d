# After a long outage, the page never showed a call's outcome

A model found it on real processes, after 0.5.0.

**How it showed.** An outage held up a call for over 30 s. The page said that its outcome was unknown, even once History had it.

**Cause.** The only way to learn an outcome was a repeat, which would also start a call that had never arrived. So the page stopped repeating.

**Fix.** `GET /outcome` says whether a command has ended or taken effect, and starts nothing. For an order or a cancel, the list of orders says the same. The page keeps asking, and repeats the call once that can start nothing.

**Cost.** One read every 3 s for each call in doubt.

**What remains.** A cancel of all still waits for Repeat, as no read shows that it has arrived.

**Test.** "an old call that has taken effect is reported, and one that never arrived is not sent", in `web/tests/trading.test.js`.
