# A prover that hung twice in one job shut trading for 50 blocks

A model found it on real processes. The only prover was paused for 25 blocks, checked in, and was paused for 25 more. With every batch final and the prover idle, trades were then refused for 51 blocks.

**Cause.** Only [one hang](shut_after_prover_hang.md) excuses a job, as a prover that [keeps hanging](lone_prover_slows.md) really is slow. At the resulting pace nothing was admitted, so nothing new was timed.

**Fix.** Such a timing counts only while its prover goes on hanging, which an idle one shows by its check-ins. It is dropped once the prover has been up for 2 blocks and 3 s, and for twice as long as between its last two hangs.

**Test.** `a_prover_that_hung_twice_in_a_job_counts_as_slow_only_while_it_goes_on_hanging` in `veil-settlement`. The finder's script takes over two minutes, so CI does not have it.
With the fix, on a very busy machine, trading reopened after 9, 9 and 16 blocks, which still misses that script's 8. In the run of 16 the interrupted proof itself took that long.

**Cost.** A prover that hangs in bouts is believed again between them, and what is admitted then has only the deadline's slack.

**Weighed and dropped.** Subtracting the silences would hide a prover that is stopped most of the time.
