# A repeated cancel of all ends later orders

A model found it on real processes, in 0.5.0.

**How it showed.** The first call got 504, and took effect afterwards. Its repeat ended an order that had been placed since.

**Cause, traced by reading.** The desk saves no outcome for a call that has timed out, although its sweep goes on.

**Fix.** The desk records that the log has taken a request's sweep, even if the call has timed out. A repeat then only waits for the orders that the first run listed.

## A folder that never heard the reply

After a crash, or on another device, the repeat swept again, as the log kept no request id for a sweep.

**Fix.** A sweep's nonce now carries an id that follows from its request id and terms. From format level 2 on, the log bars that id in the entry that takes the sweep, so neither can exist without the other. A desk reads the id before it sweeps, and only reports if it is barred.
No message changed: older desks never set the nonce's highest bit, and older sequencers ignore it.

**Cost.** Such a cancel of all takes one more round trip to the log, or up to 1 s more if the log is silent. Each sweep takes one of the ids on disk. After n sweeps, a new request id is taken for a used one with a chance of n in 2^47.

**What is left.** The desk does not wait for the log in two cases, and a repeat then still ends later orders. One is a log that has not answered in 1 s, as exchanges must hear of a sweep even while the sequencers are down.
The other is a running program that has open orders of its own and no record of the call, as a maker's way out must not get slower. A first run and a repeat look the same until the log answers, so one of them has to lose, and the choice errs towards cancelling.
`the_repeat_of_a_sweep_by_a_program_with_open_orders_ends_none_of_them` is expected to fail.

**Test.** `tests/repro/repeated_cancel_all_sweeps_again.py` and `sweep_repeated_elsewhere.py`. The simulator has `the_repeat_of_a_sweep_that_timed_out_and_took_effect_ends_no_later_order`, `the_repeat_of_a_sweep_on_another_device_ends_no_later_order`, and a crash at each step of a sweep.
