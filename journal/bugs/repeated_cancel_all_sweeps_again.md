# A repeated cancel of all ends later orders

A model found it on real processes, in 0.5.0.

**How it showed.** The first call got 504, and took effect afterwards. Its repeat ended an order that had been placed since.

**Cause, traced by reading.** The desk saves no outcome for a call that has timed out, although its sweep goes on.

**Fix.** The desk records that the log has taken a request's sweep, even if the call has timed out. A repeat then only waits for the orders that the first run listed.

## A folder that never heard the reply

After a crash, or on another device, the repeat swept again, as the log kept no request id for a sweep.

**First fix, in 0.6.0.** A sweep's nonce carries an id that follows from its request id and terms, and the log bars that id in the entry that takes the sweep. A desk read the id before it swept.
That cost a round trip, so the desk skipped the read if it had open orders of its own, and gave it up after 1 s. In both cases a repeat still ended later orders.
The reasoning was that a first run and a repeat look the same until the log answers, so one of them has to lose.

**Why that was wrong.** It holds only if taking an order off the book means ending it. A pause can be undone.

**Fix.** From format level 3 on, the table ignores a sweep whose id it has barred, and replies `SweptBefore`. The desk sends every sweep at once, and cancels nothing itself before the reply.
An exchange's member keeps the sweep's orders off the book until it sees the reply, and each new leader sends the sweep again. The read, its timeout and the exception for makers are gone.

| Choice | Why |
|---|---|
| The table looks for a repeat before it checks the sweep's age | After an outage of over a minute every held sweep is stale, and the exchange must still learn which kind it was |
| An exchange ends the orders of a sweep that is refused as stale | Its desk may have died during the outage. Release 0.6.0 ended them too |
| `SweptBefore` has the first sweep's time | A killed run may itself have been a repeat, so the orders that it saved can include later ones. The time tells them apart |
| A sweep is as of its folder's latest order at least | A command that starts during an outage has no clock, and its sweep would cover nothing at the exchange |

**Cost.** Takers behind a swept price wait one round trip to the log, as the price may come back. A cancel of all that was killed before it reached any node is no longer carried on by the next command.
Each sweep takes one of the ids on disk. After n sweeps, a new request id is taken for a used one with a chance of n in 2^47.

**What is left.** A repeat cancels again if a break has lost its id. A date on the id could stop that, but a wrong clock would then keep a trader from getting out.
[A later design](../late-sweeps.md) covers a first run that reached only an exchange, and a cluster that is still at level 2.

**Test.** `tests/repro/repeated_cancel_all_sweeps_again.py` and `sweep_repeated_elsewhere.py`. The simulator has `the_repeat_of_a_sweep_by_a_program_with_open_orders_ends_none_of_them`,
`a_sweep_in_an_outage_takes_orders_off_the_book_and_ends_them_unless_it_is_a_repeat`, and a crash at each step of a sweep.
