# A repeated cancel of all ends later orders

A model found it on real processes, in 0.5.0.

**How it showed.** The first call got 504, and took effect afterwards. Its repeat ended an order that had been placed since.

**Cause, traced by reading.** The desk saves no outcome for a call that has timed out, although its sweep goes on.

**Fix.** The desk records that the log has taken a request's sweep, even if the call has timed out. A repeat then only waits for the orders that the first run listed.

**What is left.** The log keeps no request id for a sweep. A folder that never got the reply cannot know whether it took effect, and sweeps again, because the other choice could leave orders open after `done`.

**Why a memory in the log is not enough.** The log could bar the sweep's request id as it sweeps. But the desk cancels the orders that it knows at once, and exchanges heed a sweep before the log has it, so that a cancel works while the sequencers are down.
A first run and a repeat on another device look the same until the log answers. To spare later orders, every cancel of all would have to wait for that answer. The bug errs towards cancelling, so that was not done.
`the_repeat_of_a_sweep_on_another_device_ends_no_later_order` is expected to fail.

**Test.** `tests/repro/repeated_cancel_all_sweeps_again.py`. The simulator has `the_repeat_of_a_sweep_that_timed_out_and_took_effect_ends_no_later_order`.
