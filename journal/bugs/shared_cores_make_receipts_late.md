# Other work on the provers' cores made every receipt late

A model found it, with two busy loops beside a default cluster on two cores. All 1,278 trades got receipts, and none was final after 12 minutes.

**Cause.** Proving ran at niceness 19, which gets about 1.5% of a core that another thread wants. A prover measured its share only while it had a job, and a batch stays open for up to 11 blocks before there is one.
So all its receipts were given first. With no top-up, the slowness was also multiplied by a cost of zero.

**Fix.** Proving runs at niceness 5, like the nodes' other computing threads. An idle prover hashes for 0.1 s every 5 s to learn its share, and does so once before its first report.
The cost that it claims is at least that of a real proof times its slowness.

**What failed.** The first version kept the old rule of claiming half of the slowness, on the ground that the deadline has that much slack. With a tenth of a core it still gave 1,138 receipts, and all were late.
Claiming the whole slowness gave about 620 receipts, of which 420 and 616 were late in two runs on a busy machine. The prover's log showed why: its batches were small, and each one's group took over half as long again.
The claim now reaches the whole slowness at a quarter of a core, and twice that at an eighth.
The probe first compared CPU time with the clock. A test whose clocks run eight times too fast then never took a trade, so it now reads the scheduler's times of running and waiting.

**Tests.** `tests/repro/shared_cores_make_receipts_late.py`, and `an_idle_prover_beside_other_work_claims_a_higher_cost_even_with_no_top_up`. On 0.5.0 the script's load had not ended after 400 s.
The costs that `a_prover_with_a_small_share_of_a_core_claims_a_higher_cost` expects are four times what they were.

**Cost.** An idle prover uses 2% of a core, and starts 0.1 s later. Nodes that share a prover's cores get less of them. That was not timed.

**What remains.** Work that starts after full batches have been timed counts only once a job is stuck or ends, as the manual's limits say.
