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
| Credit from a leader that keeps up | Over 3,000 | Over 2,500 | The same |
| Credit of a quiet gateway | A resting window | 32 actions | The same |
| Five full batches under the third rules | Half of a group | A whole group | [Proven security](proven-security.md) |
| Notes before a second hash table is needed | 900 million | 400 million | The third rules' circuit |

The limits of the fault checks on a burst did not move, so a whole cluster is held to the same waits as before.

## Deleted with nothing as strict in its place

- **The builder's memory.** A simulation held the queue of unbuilt actions to its limit. That queue is now on the sequencers' disks, and a test
  covers the room on a builder's disk. But the builder's new limit on unsettled bytes in memory has no test.
- **The log against the library that first wrote its format.** The two took turns on the same files 59 times. The library is gone, and only the
  fixtures of earlier releases now show that such files open.
- **Who is cut off when many do not read.** The new tests bound the total, leave room for a newcomer and cut off a lone client. None shows that
  a client with a large backlog, which it is reading, is kept while the others are cut off.

The tests of the pruned note tree, the client's rounds of resends, the transit clock and the leader's beat went with their code.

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
still prices batches under the second rules, though new chains start under the third.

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

- The web page is tested in a browser, and the alerts by Prometheus's own tool. Nothing tests the wording of a proof's expected time, or that an
  answer stays on the page when a later look-up fails.
- No test generates a client from the daemon's OpenAPI document, or sends it every value that the document allows.
- The daemon's list of orders still leaves out quotes, where the command shows them. The manual now says so.
- A restore can still show a lying gateway's balance, though never as up to date.
- Only the fault harness holds a safety switch to its 5 s. The other tests wait for the event.
