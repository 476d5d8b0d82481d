# With a short exit delay, plain load froze the rollup

**Found by.** A model that did not write the code.

**How it showed.** With an exit delay of 12 blocks, more trades than the prover carried and one deposit, the chain froze and its receipts broke.

**Cause.** Admission let 17 blocks of proving queue up whatever the exit delay, and an inbox entry waits behind that queue.

**Fix.** The queue and the wait to seal now get at most half of what the exit delay has beyond 5 blocks, on old chains too. A new chain's exit delay must be at least 20 blocks, 20 s and half of the cost of a proof, as no admission helps if one deposit cannot be proven in time.

**Tests.** `what_is_admitted_leaves_an_inbox_entry_half_of_a_short_exit_delay`, `only_an_older_chain_may_have_an_exit_delay_that_leaves_no_time_for_a_proof`, the simulation `an_overload_keeps_no_inbox_entry_waiting_for_a_short_exit_delay`, and `busy_freeze.py`, whose delay of 12 blocks is now refused.

**Cost.** Chains with a delay under 39 blocks refuse trades sooner.

**What remains.** Nothing limits deposits to what the provers can do, and an outage longer than the exit delay freezes a chain by design. The load of the script settled under delays of 12 and 20 blocks, but both chains froze when the prover was starved of most of its core.

That cannot be ruled out. An inbox entry must follow the batches that have receipts, and the ledger cannot tell provers that are starved from an operator that ignores an exit.
Letting the entry go first would break those receipts, as the freeze does. The default delay of three days leaves time to add provers.
