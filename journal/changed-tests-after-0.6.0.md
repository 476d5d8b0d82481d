# Tests that changed after ed252d6f

The models that made the fixes to release 0.6.0 listed the tests that they changed. The verdict is the author's own, unless the last column says that a second model read the change. [A later review](#a-models-review-at-b1623117) read most of them again.

## Looser or narrower

| Test | What it no longer checks | Second reader |
|---|---|---|
| `racing_payer_blames_deposit.py` | **As strict.** If a busy machine holds the race up until the wallet gives its question up, it starts again with new wallets, up to eight times. It passes only after a race that took place | None |
| `whole_cluster_returns_revives_order.py` | **Replaced.** It was expected to fail, and its case is now [a limit](eras.md#a-whole-cluster-that-returns). It plays its former control, in which the machines reboot | None |
| `no_kind_of_order_gets_round_a_permits_markets_or_prices` | **Narrower.** Each call has a request id of its own, as a repeat beyond the volume now [uses its id up](token-limits-and-repeats.md). It checks that each first attempt leaves its id usable | None |
| The settlement model's burst test | **Looser.** It requires 448,000 receipts from idle, where it required 1.2 million. Under load it still requires 1.2 million, and none may be late. That is [the price](untimed-capacity.md#the-price) of a short queue for untimed provers | Not as strict. It is a trade-off and no limit, as a sample proof on idle slots could keep both. The model also lets posts go on during a long probe, where the real poster waits |
| `the_default_rate_leaves_part_of_a_cluster_to_others` | **Replaced.** It was expected to fail, and asked for a default rate under 5,000 a second. That rate is [unchanged](quotas.md). Tests of the early gate, of the sequencers' core and of the matcher require that one client leaves room to others | None |
| The fault harness's check of orders, in `check/commands.rs` | **Looser.** A customer's order from before the storm's end may stay suspended after a break, as no customer resumes one. It is stricter for later orders | Looser, and not mended. It would not notice such an order being deleted. To be as strict, customers must resume |
| The simulator's fault `move` | **Easier.** The moved replica gets the newcomers' addresses, as with `cluster replace`. The old fault [built a folder that the product never writes](bugs/resize_seeds_fail.md) | It hides no bug. On real processes, the same steps gave a folder that joined |
| The simulator's bound of 6 s on a resize | **Looser** beside forgotten connections. That fault now counts as ending 5 s after its record, since [a seed took 6.2 s](bugs/resize_seeds_fail.md). It is stricter beside faults that close the cluster, where it used to be skipped | None |
| The simulator's format level | **Narrower.** It plays at level 3, which changes every seed's draws. No run of it covers level 2, through which every upgrade rolls | None |
| The order simulator's scenarios | **Narrower.** They play at level 3, and so do two tests of sweeps that named level 2. Their 127 repeats at level 1 became one test of rows that outlive a raise. One random seed in four still plays level 1 | None |
| `triggered_stop_becomes_maker.py` | **Narrower.** It now requires that no stop is triggered while trades are refused, and checks the same fills. That left only `a_triggered_stop_is_the_taker_at_a_new_leader_too` to cover a stop that is triggered before the change of leader | It agreed, and added `triggered_stop_changes_leader.py` with the old steps and checks. With the original bug put back, the changed script passed and the new one failed. The new one needs a leader of 0.6.0, so only `.ci/long` plays it |
| The order simulator's `..._even_if_its_gateway_hides_the_fill` | It passes only because the model now drops a false answer. The real check is `a_gateway_cannot_hide_a_spend_that_is_not_final` | None |
| `the_rerun_of_a_killed_sweep_lists_the_order_that_has_ended_meanwhile` | It relied on the next start cancelling for a sweep that had reached no node, which no longer happens. The sweep or a fill now ends the order, and the same list is required | As strict about the list. The other promise was given up on purpose |
| The traffic checker's comparison of fills | **Looser.** A fill that the feed gave with no receipt and no batch may have them in `/fills`, as the manual says | None |
| `barred_pay_called_done`, `broken_bar_is_paid`, `killed_offer_passes_bar` and `refused_withdrawal_paid_by_standby` | They lost their controls, and several of their names no longer say what they test | It found this |
| `killed_accept_passes_bar.py` | It takes any first outcome but `refused`. It requires one swap and `done` in both folders, which is all that is now promised | Read |
| The fixture of 0.3.0 under its old rules | It checks settling, exits and five refusals in place of a swap. Swaps after the upgrade are still checked | None |
| `upgrade_backup_says_stopped.py`, and eight scripts that upgraded from 0.5.0 | They upgrade from 0.6.0, as 0.5.0 can no longer run beside this release | None |
| Scripts that are not about proofs | In the queue they now run with [the stand-in for proofs](../docs/testing.md#the-stand-in-for-proofs), and most have moved from `.ci/run` to `.ci/full` | None |

`a_stream_of_immediate_orders_makes_a_pool_...` did not change, but the product did for its sake. Its bound of 600 kB on a start held only at the phases that it sampled, and one more fact for each move shifted those. So the desk's `CHECKPOINT_SLACK` went from 1,024 to 512.
A second model found that this loosens nothing. The cost of the added checkpoints was not measured.

## Deleted

| Test | What took its place |
|---|---|
| `old_refusals_wait_for_rerun.py` | Its mechanism is gone. `old_refusal_binds_one_folder.py` takes over its four kinds, against 0.6.0 |
| `unsettled_deposit_pays_move.py` and `without_pins_funds_that_are_not_final_...` | Nothing, as [no chain trades without pins](one-mode.md) |
| `an_entry_of_a_group_of_three_counts_only_once_the_mark_is_synced` | `power_cuts.rs` counts both syncs of level 2, and cuts the power after each acknowledgement with every damage |
| Two tests of the sequencers' refusal of resends after a fence | `core/tests/eras.rs` |
| The last step of `a_member_that_shows_its_disk_whole_makes_no_break` | Two tests of every mix of reboots, and of old copies with memos. A second model found them as strict for the new rule, but they lack the case of `old_machine_revives_order.py` |
| The way out in `lost_receipt_key_stops_restore.py` | The backup has an unsettled withdrawal, which must settle |

## Payments and the ledger

A model that wrote none of these read the scripts. It did not read the ledger's Rust tests.

| Test | As strict as before? | Second reader |
|---|---|---|
| Thirteen scripts that required `refused`, and the copy of `reorg_frees_refused_id.py` | Yes, under [the new promise](failed-payments.md). They require `failed`, and exactly one payment over reruns in two folders. Five of them are listed above | Read |
| Three scripts about `revoke`, and the cluster tests `false_refusals`, `payments`, `trading` and `serve` | Yes. Only the outcome's word or status changed | Not named |
| `patient.outcome`, `poor_payee_lacks_keys.py`, `rolling_upgrade_trades.py` and `tests/promises` | Yes. They treat a failure with a lasting code as they treated `refused`. `patient.outcome` takes `operator_dishonest` for lasting although the next run pays, which loosens no check | `patient.outcome` |
| The cluster tests `outcomes` and `truth` | Stricter. The rerun must pay exactly once | Not named |
| The cluster test `history` | It counts a second side only for transfers and rows in the rollup, as `own_account` is now true for the faucet too | Not named |
| `an_export_of_0_6_0_gives_back_its_refusals_...` | Yes. It writes the old frames itself | None |
| `only_the_oldest_final_ones_are_forgotten_...`, `a_ledger_goes_on_from_an_export_...`, `t6_an_import_brings_refusals_along_...` and `fixtures.rs` | Stricter. Each adds a check. The third no longer reads pages, as that call is gone | None |
| `another_file_s_part_of_the_same_name_is_never_replaced` | The second move now succeeds, and both files must be whole | None |

## Orders, eras and nodes

| Test | As strict as before? | Second reader |
|---|---|---|
| `.ci/bot`, and the list of markets in `truth.rs` | Yes. They still compare the whole answer, which now has shown sizes | None |
| The order simulator's `two_daemons_on_two_exchanges_cannot_both_quote_the_same_funds` | Yes. The second quote now fails as `FundsHeld`, which is the truer cause, where it failed as `NoFunds` | None |
| Tests and scripts that resumed orders as the operator | Yes. The owner resumes them, from a copy that never heard of the cancel where that is the fault. Those that need a suspension erase the memos | None |
| `revoke_all_believes_gateway.py` | The command must now fail, as the false look-up is not signed. Its check of `done` is the same. The other tests' liar signs with the receipt key | None |
| Five scripts about clocks that jump | Yes. They also erase the replicas' notes of time, or they would not reach their faults | Read |
| `an_order_whose_replacement_was_overtaken_stays_shown_...` | It follows [the new design](quote-stays-on-book.md), so takers wait two seconds in place of one. It also checks the shown price | As strict |
| `a_killed_order_does_not_end_as_dust` and `a_borrowed_note_is_followed_...` | Yes. They expect the new causes, `Unmatched` and `FundsHeld` | The first |
| `wallet_cannot_know.py` | It must now pass, but with ids that have a date. An id with none is [a limit](../docs/limits.md#commands). It adds three cases | As strict for dated ids |
| `the_repeat_of_a_sweep_by_a_program_with_open_orders_ends_none_of_them` | Stricter. It must now pass | None |
| `without_pins_an_order_keeps_to_its_size_only_if_...` | It was expected to fail, and now asserts both outcomes, as old rules must replay | None |
| The sequencers' tests, and the fixtures of 0.5.0 | They start under the sixth rules, and one now requires that nothing is admitted before those. The order and mandate of 0.5.0 must end as `upgraded`, so the token of that order has its volume back | None |
| `an_immediate_order_that_never_traded_is_kept_apart_on_every_device` | A [sealed order](sealed-orders.md) needs no move. The test keeps the folder that ordered, and `exchange_finds_deposit.py` checks the other device against all that the exchange saw | None |
| `a_split_leaves_its_sender_ready_...`, `a_line_is_left_before_its_last_step_...` and `each_fill_is_counted_and_timed_once_...` | Yes. They expect no move of a taker's deposit, and the first keeps its old count at level 2 | None |
| `hard_cancel_takes_a_minute.py` | A hard cancel of all now also spends the notes that never traded. It still allows one move for each note, but counts all of the wallet's notes and not only the quotes' | None |
| `test_doubts.py` | Two calls that expect `Unavailable` now use an id that the library makes, and a new test requires `OutcomeUnknown` for a caller's id | None |
| `wallet_keeps_spacing.py` | Stricter. A caller's own id must be `unknown`, and one that is known to be new must be `failed` as before | None |
| `silent_rerun_orders_twice.py` | Its second half is gone with the file that it tested. A rerun in an overload now stays `unknown`, as `busy_rerun_orders_twice.py` requires | None |
| `test_late_fills.py` and `test_stream_starts.py` | Stricter. Their fakes have the real signatures, and check the arguments | None |
| `every_daemon_has_every_fill_once` in `tests/promises` | It now knows a fill from the ledger by its missing batch, as the record had already given it a receipt. So such a fill may gain a batch, as the manual says | None |

## What their authors did not run

- Thirteen scripts were adapted to start the rules before they wait for trades, and were not run, for want of the old builds: `early_wallet_upgrade_sells_twice`, `old_withdrawal_arrives_late`, `place_again_drops_exchange`, `place_again_drops_fill_limit`,
  `restore_clock_lifts_halt`, `upgrade_after_rebuild`, `upgrade_by_the_changelog`, `upgrade_from_beddc04`, `upgrade_of_two_folders`, `upgraded_history_order`, `upgraded_order_loses_fees`, `upgraded_standby_withdraws_twice` and `viewer_misdates_old_rows`.
- `rolling_upgrade_trades.py` did not pass. It failed twice on four cores with a barely optimized build, only because its loads were refused as `proving_backlog`. Its control failed worse, with 357 late receipts, which nobody traced.
  By a second model's calculation, the new limit on untimed provers does not cause those refusals.
- At level 3, the simulator passed 72 seeds of the campaign, the three seeds of resizes, and its tests of slow, killed and silenced leaders, slow disks and planted defects. The rest of `crates/sim/tests/quick.rs` was not run with that change.
- No rollback to 0.6.0 was played with the log's changes.
- The order simulator's five tests of seeds passed once at levels 2 and 3, through an edit that was not kept. A second model has since added 40 seeds at level 3. It also played 340 there and 100 at levels 1 and 2, and none failed, but that was before its own fixes to quotes.

## A model's review, at b1623117

A model that wrote none of the tests read every hunk between ed252d6f and b1623117 that removes or changes a line in `tests/repro`, `tests/promises`, `web/tests`, the Python client's tests and the larger Rust suites.
It also looked for every Rust test whose name is gone. It did not read the fault harness, `crates/sim/src`, the settlement model, or unit tests inside source files. It ran only the control of `hard_cancel_takes_a_minute.py`, so all else is by reading.

Where the tables below say nothing, it agrees with the verdicts above.

### What should be restored

| Test | Verdict | The change that restores it |
|---|---|---|
| `Daemon.post` in `tests/repro/lib.py` (not listed above) | **Narrower.** It sends `Veil-First-Attempt` with its own ids, which no program for 0.6.0 does. With that header an order skips a starting desk's first search, and a failure is `failed` and not `unknown`. Over 200 scripts use `Daemon`, and only calls that name their own id take the plain path. The traffic checker still sends 30% of its first attempts plain | Send no header from `post`. Give it through `call` where a script needs `failed`, as for the new order in `wallet_keeps_spacing.py` |
| `an_old_chain_says_that_it_lacks_the_sixth_rules_...` (not listed above) | **Looser.** It lost its check that the ledger refuses a decree which older replicas could not read. The ledger has that guard for the seventh rules, and no test reaches it | Put the block back with `Decree::SeventhRules`, and expect "format level 3" |
| `hard_cancel_takes_a_minute.py` | **Looser.** The old bound of one move for each quote was wrong for the new rule. But the new bound comes from the fees that the wallet has paid, so a wallet that wastes moves raises its own bound. With 512 quotes it was 527, and the cancel made 524 moves | Also require `notes <= QUOTES * 1.1` |
| `one_client_fills_provers.py` (not listed above) | **Its workload was eased twice after it failed.** It is new since 0.6.0. Both failures had one cause: a prover ran slower than it claimed, and one client's flood then closed admission for all. That is a real limit of the quotas, and no test or known issue has it. The script also never checks that the flood gets most of the provers' time | List that limit in the known issues. Require over 3,200 receipts, which is half of what the provers carry |
| `every_daemon_has_every_fill_once` | **Slightly looser than the manual needs.** A fill that had no batch may change its receipt too, even if the daemon gave one. The record hides which fills had none, as it fills their receipts in | Mark those fills in `name_bare_fills`, and exempt only a marked fill that has no batch |
| The overload model's even burst | **Almost as strict.** `an_even_overload_keeps_every_queue_short_...` has the old load and the old bound of 95 ms. It dropped two checks: that 95% is carried, and that nothing is refused before the burst. The bound of 245 ms is for a new, uneven load, which has both checks | Both are back in the even test |

### Narrower, with nothing to restore

| Test | Verdict |
|---|---|
| `silent_rerun_orders_twice.py` | It is new since 0.6.0. Its second half required that a rerun in an overload ends as `failed` at last, and that promise was given up on purpose. `busy_rerun_orders_twice.py` still requires one order, and no false `failed` |
| The two tests of `patience.rs` (not listed above) | They went with that mechanism, and so did its cut-off of 60 ms. The model now allows a refusal 100 ms at the p99. Real overloads miss both bounds by far |
| `old_withdrawal_arrives_late.py` | It now upgrades the cluster before the old withdrawal arrives. Level 3 refuses any action with no era, so the script no longer needs the fix that it was written for. Its promise is still checked |
| `trades_go_on_while_the_third_rules_begin` (not listed above) | Its load now starts after the upgrade, as old rules take no trades. Only `rolling_upgrade_trades.py` starts new rules under a load, and only `.ci/long` plays that |
| `second_directory_halts_again.py`, and `one_mark_holds_back_the_whole_group` (not listed above) | They no longer play format level 1 and level 2 by name |
| The order simulator's market order that waits (not listed above) | It now needs two merges in place of one to be held up, and checks the same |

`idle_mandate_kills_open_order.py`, the two scripts named `*_oversells_after_failover.py` and `watched_ledger.rs` also changed without being listed. Each keeps its checks, and the changes let it reach its fault under the new design.

### What was restored

The first, second, third and fifth changes were made as the review gives them. `one_client_fills_provers.py` got no floor under its receipts, as that would test the machine's speed. Its limit is in the known issues.
`exit_rerun.py` now waits until its command has sent the demand before it counts two blocks. On starved cores it used to interrupt a command that had sent nothing, and failed in its setup.

### Later changes, up to 3c8f2520

The reviewing model read these too, and the changes that restored the checks above.

| Test | Verdict |
|---|---|
| `site_restore.py` | As strict. It kills the other nodes before the export, so that none sees a final block which the export lacks. Its faults and checks are the same |
| `cut_off_majority_outlives_recovery.py` | Stricter. A warning no longer does, and the old replicas must stay stopped after a restart |
| `whole_cluster_returns_revives_order.py` | **Looser.** It now plays only its former control, and no test plays the case with no reboot. In that case a cancelled order still trades, which 0.6.0 prevented |
| `no_kind_of_order_gets_round_a_permits_markets_or_prices` | As strict. Each call must fail for the same cause |
| The overload model | Stricter. It has five more tests, and no bound has changed |

### The outside checker

`available_is_the_rest` now also subtracts `withdrawing`, which the specification lists as set aside. It blamed [six right balances](promises-checked.md#before-release-070), and still needs an exact sum. No other model has reviewed this change.

`cooled()` in the ledger's tests of cold disks now also waits until all three replicas have moved the same number of parts. Its checks are unchanged, and no second model has read that.

The ledger's tests in `loopback/faults.rs` have joined the queue's group `busy`, after one [failed on starved cores](bugs/starved_transfer_crawls.md). Their steps, limits and checks are unchanged, but they are now less likely to meet that open bug.
