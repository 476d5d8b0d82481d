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

## Later changes, which no second model has read

- `a_client_that_reads_no_answers_is_cut_off` [sends twice as much](bugs/tests_outrun_their_faults.md).
- `a_cluster_that_has_only_its_keys_left_comes_back_with_every_receipt_and_no_order` deletes the ledger's `founded` marks, or no empty chain would begin for the backup to refuse.
- The queue [leaves more cores free](test-queue.md#leaving-slack).
- `setting_taken_for_old_quote.py` no longer sets `fills`, as such a setting is now refused before it can time out. The new `invoice_ties_orders_to_ledger.py` accepts the sequencers' own refusal.
- `price_overflow.py` reads each history row's side, as [rows now name their market the usual way round](bugs/restored_rows_swap_side.md). Its tolerance is the same.
- Whatever was changed in answer to the verdicts above.
