# The quick fault schedules failed on a machine that was short of CPU

Four of nine failed in CI. A model then found that all nine failed on 20 cores, and that single seeds passed on four cores and failed on two.

**How it showed.** Seeds 2, 3, 200 and 202 were played again on two cores each, on the code that CI had refused. All four failed, mostly as a cluster that the harness calls healthy
refused trades with `proving_backlog`. None lost a receipt or settled one late. CI's own output was not kept, so that this was its cause is likely and not certain.

**Causes in the system.** The provers' logs of seed 2 showed three batches proven twice, and one group three times, just when cores were shortest.

- A batch with no actions is proven in a few milliseconds. Seven of those pushed the real timings out of the estimate, and counted as evidence that other provers were quick.
- The estimate was not renewed between a proof and the next grant.
- The first groups were assumed to take 5 s, though batches had just taken four times as long as assumed.
- Provers that had restarted were given trials on the batch that settlement was waiting for.

All four are fixed. On two cores, seed 2 went from 1,268 to 1,445 of about 1,830 healthy trades, and its slowest receipt from 42.7 to 36.9 blocks. That is one run each, on a busy host.

**Cause in the test.** It still fails there, and should. A schedule runs up to 15 nodes, and proving its 60 trades a second in small batches takes more than a core. The refusals are what the
brief asks for. The test started all schedules at once on any machine of eight cores, and called each cluster healthy.

Each schedule now takes five cores of its own, and waits for them. Its seed, scenarios, limits, timing and workload are unchanged. One more test plays seed 3 on two cores. It may refuse trades,
and slowly, and must keep every other promise, the deadline too.

**Tests.** `a_pool_that_turns_out_slow_is_not_given_its_open_jobs_twice` and `no_prover_is_given_a_trial_while_settlement_is_behind` in `veil-settlement`, and
`a_cluster_that_is_starved_of_cpu_loses_nothing_and_answers_nothing_wrongly`.

**Cost.** The schedules take two rounds on 32 cores, and run one at a time on eight. After an outage, idle provers earn trust a few blocks later.

**Not fixed.** On two cores, seed 202 also met `no_quorum`, `ledger_stalled` and `unreachable`. Whether a starved leader loses its lead needlessly was not traced.
