# A feed that was refused cancelled the daemon's earlier orders

A model found it by reading.

**Cause.** A feed with `cancel_on_disconnect` first has the daemon's orders signed anew under its guard. In a halted market that is declined, so the feed was
refused. The daemon took that refusal for the end of a session, and cancelled everything. A silent exchange, or a client that left while it waited, did the same.

**Fix.** A session counts only once it has been granted. Until then its end *withdraws* the guard. New orders no longer name it, those that were already signed
under it are signed again without it, and the desk keeps the guard present meanwhile. The refusal says that every order stays.

**Tests.** `a_guard_that_a_halt_refuses_ends_no_order_even_when_its_program_dies_later` in `crates/order-sim`, and `tests/repro/refused_feed_cancels_orders.py`.

**What would not do.** Opening the feed anyway would promise that an order ends with the daemon, though it would trade once the halt is lifted. Telling the exchange which ids a
guard covers needs no signature, but a new leader would not know them if the daemon had died.

**What remains.** The feed is still refused while such an order stands. If the daemon dies within a round trip or two of the refusal, the orders that had been signed under the guard end.
