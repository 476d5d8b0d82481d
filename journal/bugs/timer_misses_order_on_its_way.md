# An order on its way outlived `/cancel-after`

Found by a model, testing the released code on real processes.

**How it showed.** A quote that was sent 0.9 s before the timer ran out, while the gateway hung, rested afterwards and sold 1 ETH.

**Cause.** The daemon looked at the timer only before sending, and the exchange barred nothing that came later.

**Fix.** A timer that runs out is one of the [sweeps](../sweeps.md), so the exchange rejects whatever was decided on before it.

**Tests.** `tests/repro/timer_misses_order_on_its_way.py` and `a_timer_bars_the_renewal_of_an_order_that_was_off_the_book_when_it_ran_out`.

**Cost.** That of the fence.

**Since the order table.** An exchange calls no gateway. `tests/repro/timer_misses_order_on_its_way.py` holds a quote and an order in a relay.
