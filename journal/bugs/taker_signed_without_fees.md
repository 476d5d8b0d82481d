# An order that crossed was signed without fees, and a failing exchange then ended it

The cluster test `a_killed_exchange_restores_its_book_and_a_cancel_needs_no_exchange` found it, and covers it: twelve purchases were `done`, and fewer traded. No release had it.

**Cause.** The desk decides from the shown prices whether a limit order must hold fees. A command often had no prices yet, so it signed for none, and signed again once the
exchange had ended that row. If the exchange died first, the call was answered as resting, and the next leader ended the order as `would_take`.

**Fix.** A limit order that may take waits for its exchange's prices, for up to a quarter of its call's time.

**Weighed and dropped.** Holding fees whenever the prices are unknown would make it a matter of timing whether a resting order locks FEE.
