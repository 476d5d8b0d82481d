# The schedule that kills wallets starved its own provers

Seed 300 broke `HealthyTradesPass` once in CI, with 613 refusals for `proving_backlog`. Its proofs took over twice their CPU time, so admission was right to refuse.

**Cause.** The schedule fills five cores by itself. A model measured 1.5 cores for the harness and its wallet commands, 1.4 for the servers, and 1.9 left for four provers.

**Fix.** The test now takes eight cores, and `.ci/isolate` adds two to its set. Its seed, workload, timing and checks are unchanged.

| Cores | Healthy trades refused | Slowest receipt, in blocks |
|---|---|---|
| Five, in CI | 613 | 21.0 |
| Five | 0 | 19.9 |
| Six, which were 95% busy | 0 | 17.9 |
| Eight of twelve that also ran eight busy loops | 0 | 18.9 |

Each row is one run on a shared machine. The failure itself did not recur on five cores.
