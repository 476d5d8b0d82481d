# What was checked for release 0.5.0

`.ci/long` takes over an hour, and has never run as a whole. A model ran the checks below by hand, on four cores of a machine that other work kept overloaded.
Each used the build of its hour, so none but the fixtures' tests, which `.ci/run` includes, has seen the last commits.

## The parts of `.ci/long`

| Part | Result |
|---|---|
| `upgrades` | All twelve cases passed, once [a fill from 0.3.0 got its number](bugs/old_fills_unnumbered.md). Another model found that [an old cluster with a maker hung](bugs/up_waits_for_maker.md), which is fixed |
| `rolling` | Its tests were run by hand, and not through the script. `releases::` failed once on shared cores, with 197 refusals for a backlog of proofs, and then passed alone. `a_year_in_one_cluster` passed against the made-up next release |
| `demo` | It passed, with 2,606 trades and none refused or late |
| `seeds` | Only 300 were played, from 99480000000 on. All passed |
| `ignored` | The model of restarts passed, and the two long scripts of open bugs failed as expected. The other two are [below](#the-fifth-rules) |
| `controls` | Of the 239 that there were a few hours earlier, 222 were played, and nine failed. Those nine have passed since, as told below |
| `disk`, `sweeps` | Not run |

Two of the nine controls were wrong, and are mended. `slow_link_to_ledger` demanded a refusal without slowing the link, and `forgotten_fill_misdated` relied on an exchange that remembers fills.
The other seven had run six at a time, and were not changed. Six of them passed at the first try with at most two at a time.
`small_blocks` again had every receipt late when it ran outside the queue, and passed inside it, where it gets a larger share of the cores. So provers that lack CPU can make receipts late.

## Installing

From a fresh clone, `cargo install --git`, `scripts/release` and the README's demo worked. The README's first trade worked with the installed program, and with the archive's.
The README's command for the tests was not run there.

## The fifth rules

**5,000 fills of one order.** `thousands_of_fills_offline.py` passed once in three runs. Each time the phrase gave the right balance, the exit paid it, and the audit passed.
But in the first run only 2,625 fills were listed as `final`, and in the second 125 were `late`. Its blocks take a second, so a proof has 50 s.
The script then joined the queue's group of those that keep a prover busy, and passed.

**Leaving a line.** `exit_outlasts_fills.py` passed three times in three. The owner was out in 22 or 23 blocks, and 36 fills followed her demand. Its operator runs the usual program, hears no cancel and fills for as long as it can.
An operator that orders fills and closures as it likes is played only against the ledger's rules, in `crates/chain/tests/rules/closures.rs`.

| Aim | State |
|---|---|
| One signature for any number of fills, hidden signatures, and closures | Built and tested |
| 100 proven bits | Met, with 100.26 at the least |
| Short masks, with three checks and a review | [Done](short-masks.md) |
| At most 190 bytes a trade and 3 GiB | Met by full batches, with 189 bytes and 2.2 GiB |
| 25 CPU-seconds with AVX2 at 200 million nullifiers, and 30 at 26 billion | [Measured](fifth-rules-circuit.md#what-it-costs) as at most 16.1 and 18.2 on a Zen 5, with invented trees. For the budget's own Zen 3, 22 and 25 are only calculated |
| 100,000 fills in a few round trips | [Eight are calculated](catching-up-on-fills.md). Only 5,000 fills were run |
| One batch proven on several cores | Not built |
| Two reviews that leave nothing open | Not met. Those of [privacy](fifth-rules-privacy-review.md#what-stays-open) and [soundness](fifth-rules-soundness-review.md#what-stays-open) both leave smaller findings open, and the first has not seen the fixes |
