# A quick gate, and tools for measuring

A model designed and built this. Each time is from one run on a 32-core EPYC that also ran other work, unless it says otherwise.

## The problem

`.ci/run` took 36 minutes, and two of its last four runs failed for lack of CPU. Nobody ran it on a small change, so faults were found late and many at once. No command played the loads that have targets, so a slower failover in 0.6.0 went unseen.

## What every change must pass

| Option | Verdict |
|---|---|
| Keep every test, and start more at once | The failures already came from starved clusters |
| Pick tests by the files that a change touches | Nearly every script runs every node, so the choice would be all or a guess |
| A random sample for each run | A commit would pass or fail by chance |
| **A fixed list, chosen by the harm that each test guards against** | Chosen |

The gate has the README's tests, the simulators, four fault schedules, the fixtures of old releases, and the scripts about lost data and double payments. `.ci/full` is defined as all that the gate leaves, so a new test cannot fall between them, and both still count what ran.
The list of scripts has a limit of 100. Each test on real processes can fail by chance, so a list that only grew would bring the old failures back.

The first timings were wrong. A stray Cargo configuration in a parent folder had built the workspace at opt-level 1, so the build seemed to take 2.8 minutes, and the tests ran slower than they do. `.ci/full` took 26 minutes after its build.

## The stand-in for proofs

A proof that waits for a core shuts admission, and a script then fails in its setup. Most scripts test nothing about proofs.

| Option | Verdict |
|---|---|
| A flag or a variable of `veil` | A released program could then skip a proof |
| A cargo feature | Features unify across a workspace, so one build with `--workspace` would put it into `veil` |
| **A second program, `veil-unproven`** | Chosen. The stand-in is in a crate that `veil` does not depend on, which a lint checks |

The program's `main` moved into the library, and takes the proofs as an argument. So the second program costs one link, where the old example compiled the command line again.
A script keeps real proofs if its text mentions provers, proofs, audits, imports or old releases. That errs towards real proofs, and needs no list.

Proofs were only a tenth of the scripts' cycles ([test-queue](test-queue.md)), so the gain is fewer bursts and not much less work. The gate's 181 tests of the program, less its kills and fault schedules, took 59 CPU-minutes.
One simulator test, of 100 seeds with a burst, takes over 16 CPU-minutes by itself, and is the first place to look if the gate must be shorter still.

## One benchmark

`benches/targets` keeps each load beside its targets, and has one code path for one machine and for many: a local run plays a hosts file of its own. No machine logs in to another. Each host plays its part from a start time, and `veil load --merge` adds the shares' histograms, since percentiles cannot be averaged.

The kernel that we had lacks `netem`, so relays on TUN devices delay the packets between network namespaces. They use cores too.

The metrics count a fill only in the exchange's leader. Standbys replay the same fills, and each had counted them.

## What has not been checked

- The `profiling` profile is incremental and has line tables. Its time for a one-line change has not been measured against the aim of 90 s.
- The benchmark has not been run on separate machines, or with sites, one busy trader, many markets or a crowd.
