# A prover that hangs twice in one job shuts trading for 50 blocks

A model found it on real processes. The only prover was paused for 25 blocks, checked in, and was paused for 25 more. With every batch final and the prover idle, trades were then refused for 51 blocks.

**Cause.** Only [one hang](shut_after_prover_hang.md) excuses a job, as a prover that [keeps hanging](lone_prover_slows.md) really is slow. At the resulting pace nothing was admitted, so nothing new was timed.

**Open.** A fix was built and undone. It dropped such a timing once the prover had been up for 2 blocks and 3 s, and for twice as long as between its last two hangs. Trading then reopened after 9, 9 and 16 blocks on a very busy machine.
Another model then stopped the only prover in bouts of 40 s, with calms of 7 s between them. Each calm erased the slow timings, and 576 of 4,972 and 1,011 of 4,510 receipts were late, against 0 of 3,815 and 9 of 3,988 before. A late receipt is worse than a refusal.

**Test.** `a_prover_that_hung_twice_in_a_job_counts_as_slow_only_while_it_goes_on_hanging` in `veil-settlement` is expected to fail.

**Not tried.** Admitting one small batch, only to time the prover again.

**Weighed and dropped.** Subtracting the silences would hide a prover that is stopped most of the time.

A prover that stalls in such bouts can make a few receipts late without that fix too, as the 9 show. That has no test.
