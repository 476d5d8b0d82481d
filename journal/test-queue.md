# One queue for all tests

## The problem

CI took 38 minutes on 32 cores, and two of four runs failed by chance. It had six phases in series and three schedulers: `.ci/jobs`, a pool in `tests/repro/run.py` and
`crates/cli/tests/faults/cores.rs`. The README's `cargo test` took over an hour on eight cores. Nothing recorded what a test really used, so we measured that first.

## What the tests use

A model ran these at 7a32b546 on seven cores of a shared Zen 5 EPYC, often with no core idle. Each figure is from one run. CPU time includes detached nodes.

| Tests | Count | Wall minutes | CPU minutes | Cores used | Cores reserved before | Declared now |
|---|---|---|---|---|---|---|
| The crates' own | 1,245 | 19 | 13 | 0.7 | 1 | 1 |
| Cluster tests | 171 | 120 | 76 | 0.6 | 1 | 0.8 to 1.5 |
| Scripts, the bot and the browser | 287 | 167 | 101 | 0.6 | 2.5 or 5 | 0.8 to 2 |
| The check from outside | 1 | 6.7 | 22 | 3.3 | 6 | 4, kept to six |
| The demo | 1 | 3.8 | 4.7 | 1.2 | Shared 26 | 4, kept to six |
| Three of the ten fault tests | 3 | 6 | 9.7 | 1.6 | 5 | 4, kept to five |
| The simulator | 17 | | 25 | | Spare cycles | Spare cycles |

So the scripts had reserved four times what they use. A profile of the cluster tests gave half of the cycles to nodes that were mostly waiting (heartbeats, TLS and wake-ups), 17% to wallet commands and 9% to provers.
We had expected proofs to dominate. Less proving or polling in the harness could gain a tenth at most, and would change fault tests' workloads, so we left both alone.

## What we chose

| Question | Choice | Weighed and dropped |
|---|---|---|
| The runner | Nextest, with a `libtest-mimic` target for the scripts | A scheduler of our own could hand out cores, but we had three of those |
| The unit | Tenths of a core | With whole cores, 458 tests would reserve 287 core-minutes to use 177 |
| Sharing cores | A session for each test, which Linux weighs evenly | Cores of its own for each test waste the same way, and make each burst serial. Control groups need root, and differ between machines |
| Fault schedules | The same five cores, in one of four sets that no other schedule uses. Other tests may run there, and weigh less than the schedule's 15 sessions | Keeping every other test off those cores needs a phase of its own |
| Files | A tmpfs for each cluster test and script | One ext4 journal ties every cluster's syncs to the largest writer. While we measured, other work filled the disk, and two scripts failed for that alone. The cost is that those tests no longer wait about 0.5 ms for each sync. They also take the store's branch for memory, and so never reach its reads that wait for a disk. Another model's review found that, and that a kill seldom falls before a sync there. So tests that kill at a chosen moment stay on the disk, with the schedules, the check from outside, the demo and the crates' tests. `.ci/long` runs all of them there |
| Huge pages | As the product has them | Turning them off saved 40% of the memory and no CPU time |
| Shared fixtures | Each process computes its own | All of the crates' tests take 13 CPU-minutes that way, which is not worth a cache |

The demo sizes its load by its cores, so it now makes 120 swaps a second where it made 520. `.ci/long` runs it on all cores.

To predict the time on 32 cores, we ran the real queue with each test replaced by a sleep of its recorded length. It took 15 minutes, with 17 cores in use on average and 20 in the busiest minute, besides the simulator.
That left out the build and the README's tests, and assumed two cores and 165 s for each fault schedule.

The first whole run on 32 cores took 19 minutes: 4 min 14 s to build, one minute for the README's 1,628 tests, and 13 min 42 s for the other 487. The tests used 21 to 29 cores in most minutes, which is more than we had predicted.
Six failed. Five came from changes to the product or its page, and the sixth looked like a race in the test. We traced none to a starved cluster.

## The build

The build takes 70 CPU-minutes. Its serial tail was `veil-proof`, which is optimized as one unit: 96 s for the library, and then 195 s for its tests, which use crates that depend on the library.
`.ci/rustc` splits only that test program into 16 units, so the `veil` under test is the one that users build. A build with 16 units for the whole crate took 2 min 41 s on 32 cores, against 5 min 20 s.
The lints and doctests run at idle priority beside the build and the tests.

Of the rest, `veil` compiles for 237 s as a program after 219 s as a library, and the cluster tests and the example bot for 202 and 121 s. We did not look into those.

## What went wrong

- **A fair share does not save a prover on a full machine.** A session's weight is spread over its threads by their own weights, and a prover has the lowest. With ten clusters and Clippy on seven cores, one test of 171 failed:
  `governing::trades_go_on_while_the_fee_rises_and_falls…` offers 100 trades a second, nothing became final, and the cluster rightly refused. The old gate had not known that test as a busy one. The `busy` group now has nine shares and
  includes the five cluster tests with such a load, and the queue declares a third more than the tests use.
- **`dash` drops variables with a hyphen in their name.** The first `.ci/rustc` was a `sh` script, and lost `CARGO_BIN_EXE_veil-sim`.
- **Process ids are no longer unique between tests,** and libfaketime names files in `/dev/shm` by them. Each test has its own now.
- **Idle priority must come last.** A test that had it while its namespaces were made waited 2.7 s for them.

## Checks that became stricter

- An open bug's script used to pass CI if any part of its output matched. Now each problem must match a pattern, and each pattern a problem.
- `receipt_block_drifts.py` and `stranger_resends_dropped_payment.py` passed if the machine was too slow to reach their fault. They now fail.
- `.ci/report.py` fails unless every test that Cargo lists, and every script, ran exactly once. The 284 scripts in the queue were compared by name with the old runner's list.

## Not done

No test has moved to the simulator yet, so about 470 still depend on the wall clock.

## The pinned tests run alone

Seed 222 failed `ServiceReturns` in a full run, as its provers were still working off the burst. Their logs showed 9.5 CPU-seconds for a batch of 592 actions, where an earlier run's had 5.6 for 578.
Pinning kept other pinned tests off a schedule's cores, but not the rest of the queue, and the `busy` scripts outweigh a schedule's nodes. A full machine also slows every thread, whatever its priority.

So `.ci/run` now plays the pinned tests in a queue of their own. Each has the same cores, seed and limits as before. This gives those tests easier conditions than they had by accident, and it makes the run longer.
The schedule that is starved on purpose still covers a cluster that is short of CPU.

## Leaving slack

The queue used to fill every core by the tests' declared averages, so each burst made some cluster's prover wait. A prover now notices that within a second, and its cluster rightly refuses trades.
With blocks of one or two seconds, that can fail any test, as it probably did [one](bugs/tests_outrun_their_faults.md). On a full machine, a small proof has taken 6.5 s.
The queue now fills eight tenths of each core. No test's limits, seed or workload changed, and the pinned tests have the same cores as before. But the other tests do meet less load by accident.

## Starting by measured load

CI then failed five tests on another machine. Both of its pinned failures were refusals for a proving backlog, and the simulator's first tests took three times as long as here.
A run on this machine beside other builds failed six, all in the first third of the queue. That third holds the heaviest tests, and no core was idle in it. Three of the six were refusals or late receipts, one a wait for blocks,
one probably a bar that was refused, and one [a fault of the test](bugs/tests_outrun_their_faults.md). With three copies on four shared cores, `raised_bid_fires_stop.py` failed 8 of 15 runs, and seven of those were refusals.

| Question | Built | Weighed and dropped |
|---|---|---|
| How many tests run at once? | A test starts only when two fifths of the cores have been idle for half a second. Stolen time is not idle | Lower declared shares fit one machine, and every new test would need a figure |
| Where does the simulator run? | By itself, before the rest | At idle priority it still filled the machine for eight minutes, and hid the load from any measurement |
| How many cores does a healthy schedule get? | Eight, where it had five. The check from outside and the demo had six | See below |

**The schedules' cores are a change to their limits.** Their check that a healthy cluster takes every trade assumes that it has enough CPU. Seed 202 was played once on four cores with each program, side by side on a busy machine.

| Program | Cores used | Trades refused while healthy | Slowest receipt |
|---|---|---|---|
| 0.5.0 | 3.3 | 881 of 2,330 | 29 blocks |
| 564b2c39 | 3.2 | 533 of 2,329 | 26 blocks |

So five cores left about a quarter to spare, with or without the fixes since 0.5.0, and the check measured the machine's speed. In CI's failure the slowest receipt took 21 blocks, and admission shuts at 22. So the backlog was real, and the refusals were right.
Seeds, workloads, limits and checks are unchanged, and the starved schedule keeps its two cores. The gate no longer notices a cluster that needs six or seven cores, so `.ci/long tight` plays the schedules on five.

`dropped_transfer_a_day_later.py` waited 300 s for 7,250 blocks, which also timed the machine. It now waits for each 500, and is in the `busy` group.

In the first whole run with these changes, about a third of the cores stayed idle, and no test was starved. The simulator took 1.5 minutes, the other tests 18 and the pinned ones 10. One script failed, as it had not been adapted to a fix.

## The tails of the queues

A warm run of the gate took 17:48, and a model read its `times.tsv`. By mistake that run had built most crates at opt-level 1, so its tests used more CPU than they should. The figures for the new layout are worked out from those times, and are not from a run.

| Part | Took | What held it up | Change | Expected |
|---|---|---|---|---|
| Cluster tests | 499 s | `kills::an_exit_by_withdrawals_pays_once` started first and took 497 s. The others ended after 381 s, with a script of 131 s that had started late | That test runs beside this queue and the next. Long scripts start early | 355 s |
| Simulators | 222 s | One test plays 40 runs in turn. Other serial ones waited 40 s, as only eight tests could run at once | That test starts with the cluster tests, and the other serial ones start at once | 160 s |

The exit's test is long because it is serial. It kills the command at each of its saves, with and without a request id, and each round first waits for two deposits and for finality. Splitting it over two clusters would have changed its workload.

We also weighed playing the schedule that [failed](small-batches-on-busy-provers.md) after the other three. The group of one action took 1.85 CPU-seconds on a nearly idle machine and 3.4 on a full one, so threads slow each other although each has a core of its own.
A group of 150 actions took 7.8 on the full machine, which suggests 4.2 on an idle one. With four schedules at once it took 5.3.
So playing it alone would shorten its proofs by a fifth, but add 110 s, which could take a cold run past 20 minutes. If it fails again, give it `threads-required = 120` and a priority just under the other pinned tests'.
