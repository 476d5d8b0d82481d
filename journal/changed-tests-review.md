# A review of the tests that changed after 0.3.0

This is a reading by a language model that wrote none of the code. It is not an audit.

Builders, short legs, leases and the gateway's credit changed many tests at once. A test that is edited to fit new code can stop
checking what it did. So we asked two questions. Is any check looser than in 0.3.0? And does each fault that was found in 0.3.0 have a test?

A script matched test functions by name between the two versions. Of 881, 30 were gone or renamed. We read those, the changed lines of every other
one that had lost a line, and the changes to the fault checks, the schedules and the simulator. We read most changes to shared test helpers, but not all
of those in the proof crate. We ran only the tests that are named here as added or restored.

## Loosened, and restored

| Check | What had changed | Now |
|---|---|---|
| A gateway's line past capacity | The case of ten times the capacity was dropped | It is back, and it found a fault |
| Five full batches in a group | Half of a group became a whole one, for all rules | Half again under the second rules |
| The least number of rules in a specification | 20 became 10, for the sake of a new page with 11 | 20 again for the other two |
| Credit from a leader that keeps up | Over 3,000 became over 2,500 | Over 3,000 again |
| Withdrawals' times on two devices | They were left out of the comparison | Whole rows are compared again |

The dropped case hid a real fault. A line is taken for overloaded once it has grown for four periods and waited for a beat of 400 ms. At ten
times the capacity it reached its greatest length before that, and then no longer grew. So no overload was seen, and every admitted action waited
1,310 ms. A period in which the line overflows now counts as growth, and the longest wait is within the test's 450 ms. The fault needed over
300,000 excess actions a second at one gateway, so no measurement met it.

## Looser, because the design changed

These follow from decisions that have their own entries. Each is a real cost, and none can be restored without undoing its decision.

| Check | 0.3.0 | Now | Decision |
|---|---|---|---|
| Wait in a gateway's line at an overload's onset | 220 ms | 450 ms | [The longer beat](gateway-credit.md) |
| The same later, at the 99th percentile | 75 ms | 400 ms | The same |
| The same in a line that moves in lumps | 70 ms | 400 ms | The same |
| End of refusals after an overload | 100 ms | 700 ms | The same |
| Queue at a saturated or stalled leader | 143 ms after a stall | 255 ms, and more at low rates | The same |
| Credit of a quiet gateway | A resting window | 32 actions | The same |
| Five full batches under the third rules | Half of a group | A whole group | [Proven security](proven-security.md) |
| Notes before a second hash table is needed | 900 million | 400 million | The third rules' circuit |

The limits of the fault checks on a burst did not move, so a whole cluster is held to the same waits as before.

## Deleted with nothing as strict in its place

- **The log against the library that first wrote its format.** The two took turns on the same files 59 times. The library is gone, and only the
  fixtures of earlier releases now show that such files open.

Two more were in this list, and have tests again.

- **The builder's memory.** A simulation held the queue of unbuilt actions to its limit, and that queue moved to the sequencers' disks. The limit that took its
  place is tested by `no_batch_is_taken_while_the_unsettled_ones_fill_their_memory`.
- **Who is cut off when many do not read.** The tests that replaced it only bounded the total, left room for a newcomer and cut off a lone client.
  `a_client_that_reads_its_large_backlog_is_kept_while_those_that_do_not_are_cut_off` now shows the rest.

The tests of the pruned note tree, the client's rounds of resends, the transit clock and the leader's beat went with their code.

The last of those has since been added. So has a cluster test in which a stolen prover certificate holds a receipt's batch. That one still passes when
workers are no longer known by their certificates, and we did not find why, so only the unit tests in `jobs.rs` and `provers.rs` guard that fix.

## As strict as before

- **Slow refusals.** The rule that excused any refusal which overlapped a fault is gone, and the earlier rule is back word for word. Bursts are now
  judged by three named kinds of refusal, and a run that hides a burst fails, which is stricter.
- **The simulator's schedules.** No seed or limit was dropped from the quick set. A seed under 100 draws what it did. An odd seed from 100 on gains
  builders and perhaps one more fault, so it no longer replays the very same run. A slow disk's delay now ends with the fault, which mends the simulator and changes no check.
- **Three tests of the bond** run under the second rules, because they need one key to empty the bond, which the third rules forbid. The third
  rules have six tests of their own for that. A challenge that is paid only in part and finished after a top-up is now tested only under the second.
- **Table heights hide where inputs were.** It uses 10 swaps in place of 6, and still asserts that the rows in use would have shown the difference.
- **A swapped head** may now be refused for its link too. It must still be refused, and the link is a new part of it.
- **A lost part of the archive.** The new test damages a part and then removes the whole folder, which is more.
- **Slow links** use the shared proxy at the same rate, with the same assertions.
- **A false receipt whose payment settled** may be `final` or `late`. The test is new, and both words mean that the ledger calls it kept.
- **Tests that spoil a signature** now spoil the signed salt, which works for both kinds of key.
- **The harness accepts a receipt under the first or the last receipt key.** Only a run that replaces the key has two. It does not check that the old key stops signing.

Most tests of whole proofs moved from the second rules to the third, and the cheating provers still run under both. The simulation of settlement
has since moved to the third too.

## Fixes that had no test

We added these. The first three did not pass with their fix taken out.

| Fix | Test |
|---|---|
| A start syncs its log and drops the cached pages before it reads | `a_start_reads_the_log_from_the_disk_though_the_page_cache_holds_it` |
| An offer's time is signed | `an_offer_lapses_by_its_signed_time_though_a_gateway_drops_or_extends_the_stated_one` |
| A member whose move was undone rejoins by itself | `members_whose_moves_were_undone_rejoin_with_no_restart_and_make_the_majority` |
| The daemon documents its refusals, refuses a mistyped filter and names its timer | `refusals_are_documented_a_mistyped_filter_cancels_nothing_and_a_timer_is_named_as_the_cause` |
| A build in between releases has a version of its own | `a_build_with_unreleased_changes_does_not_pass_for_a_release` |

The first counts the bytes that the kernel fetches from the disk. It does not make a sync fail.

Some fixes are still checked in part, or not in Rust:

- The web page is tested in a browser, and the alerts by Prometheus's own tool.
- No test generates a client from the daemon's OpenAPI document, or sends it every value that the document allows. Both were
  [done once](immediate-orders.md#the-openapi-document), and CI only validates the document.
- Only the fault harness holds a safety switch to its 5 s. The other tests wait for the event.

Four others had no test at the first reading, and have one now.

- The page gives a proof's expected time only while that can come true.
- An answer stays on the page when a later look-up fails.
- The daemon lists quotes among all orders.
- A restore [does not show a lying gateway's balance](true-refusals.md#the-operators-unconfirmed-word).

## The last changes before 0.4.0

Another language model, which wrote none of them, read the changes from beddc04 to 4ec8e82. It ran no Rust test. A script again matched test functions by name, and
six names were gone. All six were renamed. We read the changed lines of the existing tests, the fault harness, the simulator, `tests/promises` and `.ci`, but few of the new tests.
No check of the fault harness changed, no seed was dropped, and no test became ignored.

### Looser

| Check | What changed | What is lost |
|---|---|---|
| File locks in the simulator | Every lock is granted | A node that keeps its own lock goes unseen there |
| The makers of `tests/promises` | They try again if a daemon does not start, or its feed answers 503 or 504 | Either used to end the run |
| The exit on 0.3.0's data, and one after two devices raced | Neither has `--force`, so both now withdraw | A forced exit of old and new notes together |
| The simulation of settlement | It runs under the third rules | Only two of its tests also run under the second |
| The exchange's benchmark | Blocks take 2 s in place of 1 s | Nothing about faults, and it now also counts requotes |

Granting the locks is fair, since a kernel frees them when it kills a process, and tests of real locks remain in `replication` and in the cluster's tests. But the
cycle of references that kept the file open [was not found](simulator.md#ten-thousand-seeds).

The makers must still start at the end, and their feeds must still be whole. Nothing bounds how long they were out before that.

The test that kills an exit at every step uses only the forced one. An exit that withdraws first is killed only at random, in `tests/promises`.

### As strict, or stricter

- **A burst in the simulator** lasts until 12 s after the last other fault has really ended. It is never shorter, no limit moved, and the quick set has three more seeds.
- **An overloaded gateway** gives the overload as its reason for an unknown note or an earlier refusal. That is a change of the product, and the check of reasons is the same.
  Such an action is still refused. But while a gateway is overloaded, the check can no longer see a false refusal of those two kinds.
- **Exits with `--force`** take the path that they took before, with the same assertions. The fault harness counts the new exit account as its owner's.
- **`.ci/tests`** runs every target that `cargo test --release --workspace` does: the three large suites by name, all other suites from Cargo's own list, libraries, programs and
  examples in comments. We gave `.ci/jobs` a part that fails at its first command, and the whole failed. Every lint is still there.
- **`tests/promises`** has six more checks, each with a spoiled record that it must notice. It searches all of a node's files, where it searched only logs, and it kills the taker's
  daemon. Its limits of 50 blocks, 5 s and 180 s are the same. A repeated order is now one of the last 21, where it was the last.
- **An empty batch** is valid under the third rules, so two tests lost that case. `b1_to_b4_reject_a_header_that_does_not_follow` keeps it for the second.
- **Proofs of a batch's items** moved from the ledger to the builders, and their tests moved too, with the one that changes every bit.
- **A stolen receipt key** must now be disbelieved at once, without the wait of 50 blocks.
- **Two waits** are for events. One was a second's sleep, and the other could end while a batch was still open.
- **Two numbers follow the product.** A lump of quick answers earns 320 actions of credit in place of 256, and heavy traffic takes 1,000 actions in place of 700.

### What the product's changes showed

We also read the daemon's immediate orders, the exchange's unchecked first links and early fills, the sequencer's table and kept parcels, the new exit and restore, and the builders' seeded
keys and final batches. These faults were in 4ec8e82, and no test showed them. We did not reproduce them.

- **An action's id changed, and snapshots store it.** A refusal that must last is kept by that id. One in a snapshot of 0.3.0 would no longer have matched its action, while a
  replica that replayed the same refusal from its log would have had the new id. So the two could disagree about the next copy.
- **An immediate order that ended with no fill was answered before that was synced.** After a power cut, and once the exchange had forgotten it, a repeat of its id could trade.
- **The log of immediate orders was searched with its newest file first, and the last entry won.** A sweep whose two entries lay in different files was not renewed.

### What was done about them

All three faults are mended. An action's id has its old formula again, with a test that spells it out, and a retry is told by an id of its own. The two fixes to immediate orders have no test.
The two tests that had come to withdraw use `--force` again, and an exit by withdrawals is now killed at every step too.

`a_trace_through_two_exchanges_makes_exactly_its_trades` began to fail, because no quote was filled twice. Trades had become so quick that a maker with one note never waited, and so never split it.
The load tool now halves such a note between trades, and the test is unchanged.

## The wait for an exit's last payment

A model that did not write it read [the change](bugs/exit_test_waited_on_wrong_device.md) to the two tests of exits in `kills.rs`, against the wallet's code. It did not run them.

- **The old test was wrong.** Its ledger drops transactions, and the manual says that the folder's next command sends a dropped one again. Only that folder has the transaction, and the test waited on the other device alone.
- **The new test is as strict.** It waits for the old condition and for one more, with the same limit, seed and final sums. A balance counts a note until its exit is paid, so the wait cannot end early. `balance` resends what
  was signed, but only `exit` makes a demand, so a note that an exit missed still fails the test.
- **What it cannot see** is an exit that needs a later `balance` without any reorg. The old test ran one after the last exit too.

## The last changes before 0.4.0

A model that wrote none of these read each against its earlier form, and saw them pass in one run of CI.

| Test | Verdict |
|---|---|
| The four scripts on an exchange's snapshot, and `exchange_hides_quote_fill` | As strict, and two wait less. `rolled_back_exchange_and_gateways` now lets a gateway hear from the exchange. The case in which none does is `rollback_unheard_by_gateways`, which is open |
| `slow_gateway_misses_backup` | It follows the fix. It leaves out the moment in which the latest receipt is still on its way to the other gateway |
| `fifth_attempt_orders_twice` | As strict on what trades. It accepts a refusal, which is the fix |
| `no_log_is_kept…`, `a_transfer_resumes…` and `damage_on_the_leader…` | The checks are the same. The set-up no longer depends on who leads or lags |
| `an_empty_member_catches_up…` | Its workload is lighter. The old one wrote faster than its own limit let the member receive, so it was wrong |
| `bad_gateway.rs` | The same answers are required. A report that is lost once, with no change of leader, would now go unnoticed |

Only their author has read the second signature in `same_action.py`, and the move of simulator seed 4674.
