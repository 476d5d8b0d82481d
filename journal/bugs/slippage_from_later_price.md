# A market order with 0.5% slippage sold 25% lower

A model found it on real processes, in 0.5.0.

**How it showed.** The daemon was paused for 0.65 s, and the best bid was cancelled after the call had arrived.

**Cause.** The desk kept only the latest price, and read it when it decided the call.

**Fix.** The desk remembers each price for a minute after it has changed, and takes the best for the owner among those since the arrival. A call that has waited first asks the exchange for its prices, so that none lies unread. A lost leader's prices count until there is a new one. If the needed prices have been forgotten, the order is refused. The last price from before the arrival would not do, as a paused daemon has not read that either.

**Test.** `tests/repro/slippage_from_later_price.py`, and `crates/order-sim/tests/orders/arrivals.rs`.

**Cost.** A call that has waited over 20 ms takes one more round trip, and may get a stricter limit than it asked for. An exchange sends only its latest price, so the desk cannot know one that came and went between two messages. That gap is longest on a crowded exchange.
