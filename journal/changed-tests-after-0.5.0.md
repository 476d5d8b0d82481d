# Tests that changed after 4736aa97

Two models that wrote none of the changes read them, and said whether each test is as strict as before.

## The nodes and the operator's tools

| Test | As strict as before? |
|---|---|
| `a_majority_that_lacks_no_witness_...` | **No: a behaviour was given up.** On real processes, the first three of five sequencers that stopped one by one trade again before the change, and wait after it. R17 allows that, the manual and changelog say so, and the new test asserts it. Five that stop at once still start with three. Acceptable |
| `one_trader_fills_table.py` | **Slightly looser.** The other trader's check is the same, but a refusal after any number of orders now passes, even in the control. `m32_...` checks the half. Require `placed >= ORDERS // 2`, and no refusal in the control |
| `interrupted_restore_unmarked.py` | Same checks, and now certain to reach its fault. **Narrower:** it stops between folders, so nothing checks that a folder's mark is written before its `node.toml` |
| `provers_that_are_short_of_cores_...` | Same assertion. The step from cost to flag moved to `worker.rs`, which it does not cover |
| `second_restart_forgets_restore.py` | Stricter |
| `a_new_builder_posts_alone_...` | Stricter |
| `three_of_five_stop_in_order_...` | Stricter |
| `assert_fenced_at` | Yes |
| `World::learn_of_break` | Same assertions, but **narrower**: it always gives time 0, while a real leader now takes a clock's time at every election. So `a_timer_fires_on_time_..._whose_clock_is_wrong` no longer covers the guard, which is now in `LedgerClock::confirmed_time` |
| `a_lost_torn_or_damaged_index_...` | Yes |
| `status_misses_keyless_gateway.py` | Yes |
| `groups_grow_and_shrink.py` | Yes |
| The sixth rules' four ciphertexts, and `vector_lanes_give_...` | Yes. No earlier rules' vector changed |
| The resumption model | Yes: with `parting: 1` it has the same moves |
| ledger's import test, rejoining, tls, earlier_rules, roster, intake, the settlement simulation, `fleet.py`, `ops_s3.py`, `moved_machine_runs_on.py` | Yes, mechanical |

## Wallets and orders

| Test | As strict? |
|---|---|
| one_call_blocks_others | NO. `took < 3` was its only check that the quote does not wait (A12). |
| expiry_shown_too_late | Partly. It pins `expires_at`, but an order that really ends up to 30 s late now passes. |
| offer_file, payment_tests | Yes for differing documents. Equal copies are now accepted on purpose. |
| replace_undoes_trigger, stop_runs_out_of_fees | Same results required. The implied 2 s and 5 s are now 30 s. |
| new_tick_ends_quote_at_failover | Yes. |
| outrunning.rs, both send_signal helpers and their users | Yes, or stricter. |
| order-sim other_devices.rs, devices.rs | Yes: renames only. |
| test_blocking.py, test_doubts.py | Stricter. |
| refusal_binds_one_folder | Yes: the old script is refused_payment_binds_one_folder.py, unchanged. |
| promises/spoils.py | Nearly: it spoils every sweep, not only the first. |

## Founding and reboots

A third model, which wrote none of these, read them.

| Test or argument | Verdict |
|---|---|
| The two founding tests, which waited for the marks before the wipe | **Looser.** That wait hid the very fault that CI had found, [a late mark](bugs/unmarked_member_founds_again.md). It is gone, and the ignored test runs again |
| `a_cluster_that_has_only_its_keys_left_...` deletes the `founded` marks | As strict. Without that, no second chain would begin, and the backup would fail only for want of an answer |
| "A replica that has rebooted needs all who saw it stop", in `docs/limits.md` | Sound. The two pasts leave the same disk and the same answers, and going on loses a command in one. It rests on the choice that a restarted replica may go on with any majority, which the journal states |
| "Of five, one of the last two must come back" | Sound for this design, but the sentence before it argues only the case of three. For five, the last two could have gone on with a copy of the third. They do so only if the third has named them as witnesses, so this is the price of [letting it reboot](bugs/reboot_in_five_waits.md) while two are down, and no limit of every design |

## Later changes, which no second model has read

- `a_client_that_reads_no_answers_is_cut_off` [sends twice as much](bugs/tests_outrun_their_faults.md).
- `a_cluster_that_has_only_its_keys_left_comes_back_with_every_receipt_and_no_order` deletes the ledger's `founded` marks, or no empty chain would begin for the backup to refuse.
- The queue [leaves more cores free](test-queue.md#leaving-slack).
- Whatever was changed in answer to the verdicts above.

## The queue's start and the pinned cores

A model that did not write these changes read them at aaeaad7c. It ran nothing.

| Change | Justified, and as strict? | What it could hide, and what is left to do |
|---|---|---|
| Healthy schedules get eight cores, where they had five | It is not as strict. The premise of enough CPU was marginal, but one run of each program on four busy cores does not show that eight are needed. | The gate misses a rise of up to 60% in CPU use, and faults meet a smaller backlog. It is acceptable only once `.ci/long tight` exists and has passed. That part must leave out seed 300, which already had eight cores. |
| The check from outside, the demo, the sweeps and `groups_grow_and_shrink` get eight cores, where they had six | It is not as strict, and no measurement is given for them. | Playing only the schedules on five cores does not restore this. Keep these on six, or play them on six in `.ci/long`. |
| The faults themselves, on eight cores | None becomes vacuous. Proxies throttle the bursts, the starved schedule keeps two cores, and the demo's load rises from 120 to 160 swaps a second. | Nodes start more threads. Seeds 222 and 237 have used up to 823 of their 1,024 MiB, so their peaks need measuring again. |
| The queue fills eight tenths, the pinned tests run last, and the simulator runs alone | Yes. The four filters are disjoint and cover every test, and `report.py` reads all four reports. | Races that only accidental load reached become rarer. The extra phase has yet to be timed against the aim of 35 minutes. |
| A test waits for spare cores | It is justified, and changes no check. No test inherits the lock, and the default profile, which macOS uses, never reaches it. | Each wait of up to 10 s begins only once the lock is held, so the waits add up. On a machine that stays busy, 540 tests would use all of CI's 90 minutes. Count the 10 s from before the lock, or cap the total. It also gives up silently, and divides by zero if `/proc/stat` does not advance. |
| The client that reads no answers keeps its side open | It is justified, and still fails if nobody is cut off. It is slightly weaker, as a plain end of the stream now passes. | The exchange could lose its "too much lies unread" status unnoticed. That the client's library loses it is only inferred. Check the reason in another test. |
| The dropped transfer waits for 500 blocks at a time, in the `busy` group | Yes. The wait is set-up, and the count of blocks and the final check are unchanged. | The wait may now take 1,800 s, where it had 300, so a ledger that slows with height could pass. |
| A prover takes the better of its last two measurements | It is not shown to be justified, and it is not as strict. It changes the product, its benefit is unmeasured, and its unit test now accepts a claim that comes one window later. | It can make a receipt late. Admission stays open for one more window of one to three seconds, in which an old probe may outvote the job. Shares that alternate between a half and almost nothing never raise the claim, although proofs then take four times as long and the deadline bears two. Use the mean of the two, or undo it. `shared_cores_make_receipts_late.py` cannot show this, as its shortage is steady from the start. |

In answer, a job's share is now a mean, and the wait for spare cores counts from a test's arrival. `.ci/long` plays each pinned test on as few cores as it had. No second model has read those changes.

## A later reading

A model that wrote none of these six changes read them.

| Test | As strict as before? |
|---|---|
| `price_overflow.py` | **Slightly looser.** It took each row's side on trust, so a side that did not fit the row's market passed. It now checks that too |
| `a_client_that_reads_no_answers_is_cut_off` | Yes. The assertion is the same, and an exchange that only stops reading still fails it. It allows twice the buffer, but never checked that size |
| `setting_taken_for_old_quote.py` | Yes. The fault is still forced, as anything but 504 breaks the run, and the two settings still have the same terms. A limit on fills had no part in the bug |
| `invoice_ties_orders_to_ledger.py` | Yes for its bug, which gave 503. Only the sequencers give the refusal that it now accepts. A run that gets it no longer shows that the order would rest |
| `expiry_shown_too_late.py` | **Looser.** An order could end 5 s late, which is a whole block. It now also requires that nothing trades 2 s after `expires_at`, which a slow machine cannot fail |
| `one_trader_fills_table.py` | **Looser,** as found above. It now requires that half of the orders were placed, and all in the control |

## The changes from bea23247 to 37d9dffc

A model that wrote none of these changes read them at 37d9dffc. It ran nothing.

| Test | As strict as before? |
|---|---|
| `invoice_keys_shared.py` | **Stricter on sharing, but one case is lost.** It still issues 67 invoices, keeps both checks and compares every pair, so the old code fails it. Its payee now has FEE, and its second folder may wait 180 s. The old case of a payee with no funds now ends in a refusal, and no test requires `too_many_invoices`. Such a payee's 65th invoice should be checked for that refusal. |
| `payment_drains_note.py` | Yes. The attack, its control and its check are the same. The run breaks unless both invoices have one key, and unless the order fills again after the restore, so the new setup cannot make it pass idly. |
| `overtaking.py`, `quick_restore_breaks_receipt.py`, `stranded_builder_posts_again.py`, `memos_show_backup.py` and the forgotten withdrawal in `truth.rs` | Yes. They also delete the gateway's `signed-block`, which could otherwise reveal the restore before the tested code is reached. Their checks are the same. |
| `rebooted_leader_misses_restore.py`, `resume_ignores_memos.py` and `second_restart_forgets_restore.py` | **Looser, although their text is unchanged.** Their gateway and exchange keep running, and can now prove the loss and end the order, so the scripts may pass with broken memos. The first waits two blocks after its cancel, which makes that likely. Each should kill those two nodes with the sequencers, call `erase_evidence`, and start them again. The tests in `resuming.rs` cover the memos, but not the ending of orders. |
| The simulated thief | **As strict for slots, and slightly looser for cost.** The honest provers claim 30 s, so a claim of 60 s keeps all of the thief's slots, and the assertions are the same. No simulation now plays an endless claim, which tried to stretch the pool's patience. Only `one_certificate_neither_crowds_the_others_out_nor_sets_the_assumed_cost` covers that. The simulation should play both claims. |
| The order simulator's format level | **Stricter for level 2, and looser for level 1.** Three seeds of four moved to level 2. The scripted tests that use `scene()` have seed 1, so none of them now runs at level 1, where every upgraded cluster starts. They should run at both levels. |
| `a_cut_off_builder_that_is_newer_than_a_backup_breaks_no_later_receipt` | Yes. Trades are still refused, now with the cause `Fencing`, and the builder is still not cleared. It adds the equal height, the fence and the noticed loss. Its lost batch now has one more nullifier and its view of the ledger is kept fresh, which changes no check. |
| `refused_transfer_paid_after_restore.py` | Yes for its outcome. It waits 90 s in place of 30 s and repeats an unavailable call, but a transfer that becomes final still fails it. It is no longer expected to fail. |
| `rebuild_half_applied.py`, `rebuild_overtaken_by_pool.py`, `old_disk_feeds_builder.py` and `given_up_ledger_keeps_index.py` | Yes. Emptied sequencers now wait for an order, which each script gives. Their checks are the same. |
| `site_restore.py`, `woken_ledger_forks_chain.py`, `generated_old_logs.py` and `evidence.py` | Yes. They still compare every byte of every block. They do not compare the refusals, which exports did not hold before. |
| `generated_repeats.py` and its six new siblings | Yes. All seven commands keep their steps, fates, orders and checks. |
| `expiry_shown_too_late.py`, `one_trader_fills_table.py` and `price_overflow.py` | Stricter. Each keeps its checks and adds one. |
| The two founding tests, and the resizing model | Stricter. The tests no longer wait for the marks, the ignored one runs, and the model has one more goal. |
| The two changed tests in `backups.rs`, the view key's test in `payments.rs`, the triggered stop's test in `failover.rs`, and the test of a trust file that hangs | Stricter. Each keeps its assertions and adds a case. |
| `many_hoarders_leave_room_for_a_full_message`, `a_folder_with_no_record_tells_a_lasting_refusal_from_a_cancel` and `a_smaller_amount_leaves_at_most_four_times_as_much_signed` | Stricter. They must now pass, and the first asks for 4 MiB in place of 2. |
| `m33_bars_in_bulk_leave_room_even_for_a_trader_with_no_row`, and the helpers of the tests in `releases.rs`, `machine/tests.rs` and the book's `log.rs` | Yes. The first expects the new outcome of a bar, and the others only follow changed interfaces. |

The same model checked the arguments that no fix exists.

| Argument | Verdict |
|---|---|
| A refusal by 0.5.0 binds only its own folder | **It holds only until the first folder runs the new release.** Before that, no other party can tell the refusal from an id that was never tried. After that, the only objection is the fee. The fix left to try is to bar every saved refusal at the upgraded folder's first command, or to offer one command that does. |
| A payment of 0.5.0 is still on its way | **It does not hold for a payment that has already been sent.** The argument is about a folder of 0.5.0 that goes on signing, and it admits that a spend of the note or nonce stops the payment. The fix left to try is to spend each older note and use up each account's pending nonces once, before the first named payment, and then to search again. The bar of a `pay` already spends older notes in this way. The argument holds for a folder that signs after that, until the sixth rules shut it out. |
| `wallet_cannot_know.py` | **It holds only for what the nodes keep today.** The two histories do look alike once every record of the id is gone. But the script wipes only the sequencer, and the exchange that saw the order, the gateway and the builders survive. The fix left to try is to keep ended ids on a second kind of node, and to have a rebuild read them back. A final mark on the ledger before each named order would also let a repeat say `unknown`, and it was rejected only for its fee and delay. |
| A quote's amount is off the lot | **It holds in part.** No check can keep such amounts off the book, because a fill can leave any rest, and the manual exempts an order that names its market the other way round. That does not show that a setting cannot be checked. The fix left to try is for each `Set` to name the filled amount from which it counts. The book would require that the quote has had that filled amount, and that the difference from the total is whole lots. A row that was signed anew would have to carry its earlier fills for that. |
| `ended_order_has_no_terms.py` | **It does not hold, as it argues only from cost.** The sequencers have the terms and choose to drop them. The fix left to try is to keep them on disk beside the id's outcome, sealed to the trader if need be, for as long as the id is kept. |

The three scripts about memos now restart their gateway and exchange with no evidence, as advised. They have not been run with the memos broken. The simulated thief now plays both claims. The other advice has not been followed yet.
`wiped_sequencer_has_no_room.py` now runs `trust-disk` on its wiped sequencer, which would otherwise wait for its disk. Its checks are the same, and no second model has read it.

`a_client_that_falls_too_far_behind_is_told_why_its_stream_ends` now checks the status "too much lies unread". The advice on a quote's lot [has been tried](bugs/quote_ignores_lot.md).

## The changes after 895cccef

A model that wrote neither of the first two read those. The others have had no second reader.

| Test | As strict as before? |
|---|---|
| The simulator's calm begins when a resize really ends | Yes. The checks keep their limits on a run that is at least as long, and the accidental bound on a resize is now an explicit one of 6 s. Beside a burst, the simulator can restart the load after the burst's recorded end, which makes such a seed fail and never pass. |
| Seed 99533074586 | Its new test passed on one build and failed on the next, so it is now an expected failure. Only a unit test guards the size of appends. |
| `other_folders_orders.py` | It required `unknown` for a late repeat of an earlier `replace`, and now requires `done` with the right order. |
| The controls of `behind_sequencers_end_orders.py` and `setting_taken_for_old_quote.py` | The first made a real rollback, and the second's other price came to be signed anew. Only the controls changed. |
| The order simulator's scripted tests, the simulated thief and the client that reads no answers | They follow the advice above: both levels, both claims, and a check of the reason. |
