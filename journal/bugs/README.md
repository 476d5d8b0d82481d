# Bugs

Up to release 0.6.0, each bug has a file here, fixed or not, with its cause and its test. One that has a script in [tests/repro](../../tests/repro) has that script's name.
Between releases 0.6.0 and 0.7.0, an ordinary bug has only its test and its commit's message, and one that changed a design is in [that design's entry](../README.md). Later bugs have files again.
The [known issues](../../docs/known-issues.md) list the open ones.

## Bugs that share a file

The 62 bugs that were known at commit beddc04 have files named `known-N`, except for these:

| N | File |
|---|---|
| 1 | [One restored sequencer undid a rebuild](backup_undoes_rebuild.md) |
| 7 | [A refused action got a receipt after a rebuild](refusal_after_rebuild.md) |
| 13 | [Rows of a history had wrong times](known-12-times-of-rows.md) |
| 25 | [A crowd of queries held up other wallets' catching up and history](known-24-crowds.md) |
| 49 | [One member's wrong clock expired resting orders](orders_expire_on_failover.md) |
| 55 | [Tests that were loosened, failures that were never traced, and what was not run](known-53-weak-tests.md) |
| 56 | [Tests that were loosened, failures that were never traced, and what was not run](known-53-weak-tests.md) |
| 57 | [Tests that were loosened, failures that were never traced, and what was not run](known-53-weak-tests.md) |
| 58 | [Tests that were loosened, failures that were never traced, and what was not run](known-53-weak-tests.md) |
| 59 | [The quick fault schedules failed on a machine that was short of CPU](known-54-starved-fault-schedules.md) |
| 62 | [Rows of a history had wrong times](known-12-times-of-rows.md) |

These scripts have no file of their own either:

| Script | File |
|---|---|
| `ended_order_has_no_terms.py` | [Reading a forgotten order blamed a request id](forgotten_order_reused_id.md) |
| `false_exchange_learns_key.py` | [A false exchange can learn a trader's key at another](known-38-false-exchange-learns-key.md) |
| `forgotten_fill_misdated.py` | [Rows of a history had wrong times](known-12-times-of-rows.md) |
| `late_exchange_on_full_disk.py` | [A rerun of `operator upgrade` went past an exchange that was still at format level 1](full_exchange_refuses_pins.md) |
| `mandate_keeps_old_price.py` | [A mandate's old price trades after a line that cannot be parsed](mandate_bad_line_keeps_price.md) |
| `one_gateway_keeps_leader.py` | [A leader whose links to the gateways lost many packets kept the lead](leader_loses_packets_to_gateways.md) |
| `wallet_cannot_know.py` | [A copied folder made an order or an offer again under a used request id](copied_folder_orders_again.md) |
| `wallet_state_grows.py` | [A busy wallet's memory had no bound](known-45-busy-wallet-grows.md) |

## All bugs

These are in the order of their files' names.

- [Resends that nobody waited for kept new trades off a slow link](abandoned_resends_fill_link.md)
- [A maker that was offline is paid for only one broken fill](absent_maker_not_compensated.md)
- [An interrupted `cluster add` could not be run again](add_cannot_be_rerun.md)
- [`cluster add` deleted the files of a node whose data it could not read](add_deletes_unreadable_node.md)
- [Adding replicas removed two that were running](add_removes_unlisted_members.md)
- [Preparing the move of every member began the chain again](all_moves_prepared.md)
- [A payee's allowance does not pay for a trade and a withdrawal through the daemon](allowance_short_through_daemon.md)
- [A flipped bit in the ledger's archive was copied until no sound replica was left](archive_damage_copied.md)
- [Replicas that started without their log's disk erased their archives](archive_erased_without_log_disk.md)
- [A backup passed although the bucket had archived its pieces](archived_pieces_pass_for_backup.md)
- [The 97th rotation of the authority stopped the cluster for good](authority_rotated_too_often.md)
- [A deposit was shown as available before an order could use it](available_before_taken_in.md)
- [Restored sequencers gave receipts under a batch number that a builder held](backup_behind_builder.md)
- [A backup deleted the operator's files whose names started like its own](backup_deletes_lookalikes.md)
- [A backup went on under a bare mount point](backup_disk_unmounted.md)
- [A backup could be forged, confirmed guesses, and copied damage](backup_forged_or_damaged.md)
- [A restore pays a transfer that the ledger had refused](backup_keeps_undone_block.md)
- [A backup of the sequencers lifted a later halt for a time](backup_lifts_halt.md)
- [A backup of a ledger that had gone back replaced the good one](backup_of_rolled_back_ledger.md)
- [A backup left out the settings in a folder that it could not enter](backup_omits_unreadable_folder.md)
- [A backup during a restore kept that from finishing](backup_strands_restore.md)
- [One restored sequencer undid a rebuild](backup_undoes_rebuild.md)
- [A builder that fails at each first batch keeps admission open, and one bad sector does that for ever](bad_sector_stops_builder.md)
- [`balance` cancelled the order that another folder had placed under the same request id](balance_cancels_standbys_order.md)
- [After one lost order, another folder was `refused` and the request then traded](barred_id_refuses_standby.md)
- [A barred `pay` or `accept` is `done` in another folder](barred_pay_called_done.md)
- [An upgrade straight from beddc04 lost the markets' rules](beddc04_rules_lost.md)
- [Sequencers that knew they were behind gave false answers](behind_sequencers_answer.md)
- [Sequencers on an old backup emptied the book](behind_sequencers_end_orders.md)
- [A sale is refused because the bid is better than its limit](better_price_refuses_sale.md)
- [`watch_bids_asks` never returned beside `watch_ticker`](bids_asks_starve.md)
- [A daemon's book lacked a quote that had just been confirmed](book_lags_a_quote.md)
- [A daemon that was paused for under half a second passed the fence](briefly_paused_daemon.md)
- [A refused withdrawal is paid after a rebuild](broken_bar_is_paid.md)
- [A rerun of `exit` reports withdrawals that a rebuild gave up](broken_exit_called_done.md)
- [A broken fill vanishes from its wallet](broken_fill_vanishes.md)
- [A rerun of `cancel --hard` is done although its move was given up](broken_hard_cancel_called_done.md)
- [A transfer that was broken off made the leader keep all its log](broken_off_transfer_keeps_log.md)
- [After a restore, a `broken` receipt becomes `receipted` again](broken_receipt_comes_back.md)
- [A builder that showed a lost batch late neither ended the orders nor kept the refusals](builder_shows_loss_late.md)
- [A burst through exchanges stops all fills](burst_stops_fills.md)
- [CCXT had no balance on a busy chain](busy_chain_has_no_balance.md)
- [With a short exit delay, plain load froze the rollup](busy_freeze.md)
- [A maker that moves its bid under takers fires a stop far below it](busy_maker_fires_stop.md)
- [A busy connection fails its orders at once](busy_pipeline_misses_deadlines.md)
- [Members of two groups could take each other for their own](calls_name_no_group.md)
- [A cancel of all listed no orders if one had a fill under way](cancel_all_hides_fill.md)
- [A cancel of all listed only 256 of its 400 orders](cancel_all_omits_filled_orders.md)
- [A rerun of `cancel --all` could leave the first run unfinished for ever](cancel_alone_leaves_unfinished.md)
- [After `rotate-key authority`, `cancel --all` was done and the order then filled](cancel_as_wrong_trader.md)
- [A cancel by name is `done` while a crashed daemon's quote stands on an exchange that is away](cancel_by_name_misses_leftover.md)
- [A restore that lost only a cancel went unnoticed if every machine had rebooted](cancel_lost_as_all_reboot.md)
- [Another device's cancel by id missed a quote's refill](cancel_misses_refill.md)
- [A cancel said more than it knew when a node was out of reach](cancel_rerun_says_failed.md)
- [On a full disk `cancel` ended the order and said `failed`](cancel_says_failed.md)
- [One fill under way blocked the cancelling of other quotes](cancel_stuck_behind_fill.md)
- [A cancel took over an immediate order's request id](cancel_takes_immediates_id.md)
- [A cancel waited for the wallet's hung disk](cancel_waits_for_hung_disk.md)
- [A few cancels froze the daemon while the wallet's disk hung](cancels_hang_daemon.md)
- [The candles' disk is not in the metric of free space](candle_disk_unwatched.md)
- [The latest candles are those of a wrong date](candles_stay_ahead.md)
- [A quote with a low limit stops trading, and its ask is still shown](capped_quote_stops_trading.md)
- [The asyncio CCXT class kept its first token](ccxt_async_keeps_old_token.md)
- [A cancel by `clientOrderId` missed an order that was waiting](ccxt_cancel_misses_waiting_order.md)
- [A busy CCXT bot has no balance while an unrelated exchange is down](ccxt_crowded_has_no_balance.md)
- [`watch_orders` loses orders if its feed opens and its first list fails](ccxt_first_list_loses_order.md)
- [The CCXT client gave stale balances and trades as current](ccxt_hides_stale_reads.md)
- [A CCXT bot can place nothing for good once another program's guarded feed has closed](ccxt_locked_out_by_other_guard.md)
- [One exchange's outage stops CCXT bots in every market](ccxt_needs_every_exchange.md)
- [`watch_orders` listed a quote and never told of its end](ccxt_quote_never_ends.md)
- [A refused CCXT call changed the trigger that another order showed](ccxt_shows_refused_trigger.md)
- [The CCXT client rounded a price past its limit](ccxt_slippage_rounded_up.md)
- [The Python clients differed from what CCXT bots expect](ccxt_small_mismatches.md)
- [CCXT's streams missed an order that was sent as they started](ccxt_stream_misses_first_trade.md)
- [`watch_orders` gives another device's quote as an open order, with the wrong terms](ccxt_streams_foreign_quote.md)
- [A CCXT trigger was checked against another exchange's book](ccxt_trigger_reads_wrong_book.md)
- [A CCXT trigger order traded at once](ccxt_trigger_trades_at_once.md)
- [CCXT tells a viewer that it may not read its trades](ccxt_viewer_denied_trades.md)
- [`watch_orders` failed for good after an order that never opened](ccxt_watch_orders_stuck.md)
- [`challenge` tied a note to the account that had deposited](challenge_names_depositor.md)
- [`cluster status --check` passes while an exchange that has lost the ledger refuses every order](check_misses_exchange_without_ledger.md)
- [`cluster status --check` passed while an exchange's only gateway lacked its key](check_misses_keyless_gateway.md)
- [`cluster status --check` passed while an exchange reached no gateway](check_misses_stranded_exchange.md)
- [`status --check` passes with no exchange](check_passes_without_exchange.md)
- [`backup --check` stops at a piece that it cannot read](check_stops_at_unreadable_piece.md)
- [A claimed exit had an earlier claim's time](claim_time.md)
- [The Python client said that a call had not taken effect when it could not know](client_denies_sent_call.md)
- [Clients stay with a gateway that can get no parcel through, and are told of an overload](clients_stay_with_choked_gateway.md)
- [A sequencer's wrong clock moved the times of orders and fills ahead for good](clock_ahead_at_break.md)
- [A jump of one clock makes `invoice` revoke open invoices](clock_jump_revokes_invoices.md)
- [A `pay` or `accept` that a fast clock refused is paid by another folder](clock_jump_unbars_payment.md)
- [Closed feeds used up a daemon's 1,024 markets](closed_feeds_use_up_markets.md)
- [The page never asked for the outcome of a call that was cut off](closed_page_never_asks_outcome.md)
- [A `cluster.toml` in UTF-16 was called missing](cluster_toml_utf16.md)
- [A ledger replica whose cold disk was replaced could never start](cold_disk_lost_stops_start.md)
- [Sequencers that went back unnoticed replaced the good backup](compacted_rollback_replaces_backup.md)
- [A copied folder made an order or an offer again under a used request id](copied_folder_orders_again.md)
- [An offer under one request id was taken twice, from a folder and its copy](copied_offer_on_second_note.md)
- [After a crash, a daemon for another exchange left the old quotes standing](crash_leftover_on_other_exchange.md)
- [A crashed daemon's quote arrived after the restart, and stood unlisted](crashed_quote_lands_late.md)
- [A crash during a `replace` loses both orders](crashed_replace_loses_order.md)
- [A retry that got 429 said that an open order had not been placed](crowded_retry_denies_order.md)
- [A batch that was given up could break later receipts](cut_off_builder_overtakes.md)
- [A daemon that was cut off called a sold order open](cut_off_order_called_current.md)
- [A replica that is cut off serves blocks that the operator has given up](cut_off_replica_serves_given_up.md)
- [A spare that is cut short or missing stops the only sequencer](cut_spare_stops_sequencer.md)
- [A daemon took another exchange at the same address for its own](daemon_changes_exchange.md)
- [A daemon that had lost only the ledger signed quotes that had expired](daemon_checks_heights.md)
- [A failed write to standard error left a daemon deaf to fills](daemon_deaf_after_full_disk.md)
- [A daemon does not list an open mandate](daemon_hides_mandate.md)
- [A daemon lists a fill that a restore has undone](daemon_keeps_undone_fill.md)
- [A daemon's waiting order trades when its machine wakes](daemon_order_outlasts_sleep.md)
- [A daemon refuses to spend a payment that it has just received](daemon_refuses_paid_funds.md)
- [The daemon ignores an expiry, and misnames three causes](daemon_small_slips.md)
- [A daemon that was given its exchange's URLs never followed the members when they moved](daemon_stays_at_moved_members.md)
- [One flipped bit on the leading sequencer ruined a sound follower](damage_spreads.md)
- [A sequencer did not mend a damaged batch file](damaged_batch_file.md)
- [A leader could begin to encrypt with a damaged data key](damaged_data_key.md)
- [One damaged follower stops all backups](damaged_follower_stops_backups.md)
- [Damage to a browser wallet's last write took its folder back](damaged_last_frame.md)
- [A damaged leader kept a group of five from catching up](damaged_snapshot_source.md)
- [A damaged cache file blocked a cancel](damaged_terms_block_cancel.md)
- [A follower that was down counted as having room](dead_follower_counts_as_room.md)
- [A delayed transfer is paid twice after a reorganization](delayed_transfer_pays_twice.md)
- [`quote` left a bot wrong about its prices](delegate_misleads_bot.md)
- [`DELETE /quotes` succeeded while a crashed daemon's quote stood](delete_misses_leftover_quotes.md)
- [Idle HTTP connections used up a replica's file descriptors](descriptors_used_up.md)
- [An offer is done, and its file keeps one that nobody can take](done_offer_keeps_dead_file.md)
- [Settled requests were called refused after a freeze](done_order_refused_after_freeze.md)
- [A builder dropped the only proof of a loss, and a stolen one could invent one](dropped_batch_proves_loss.md)
- [A dropped transfer was called done a day later](dropped_transfer_a_day_later.md)
- [A payment of nothing made a wallet name its fresh account](dusted_account.md)
- [A wallet that was upgraded before its cluster sold twice](early_wallet_upgrade_sells_twice.md)
- [A request id placed its order again after a rise of the fee or `revoke --all`](ended_order_placed_again.md)
- [Another device shows a quote as ended, and it then goes on](ended_quote_goes_on.md)
- [An enlarged quote ended as filled](enlarged_quote_ends_as_filled.md)
- [A cancel went to another exchange at a reused address](exchange_address_reused.md)
- [An exchange could hide a quote's fill from a running daemon](exchange_hides_quote_fill.md)
- [An exchange's leader that had lost the ledger kept the lead, and refused every order after a change of fee](exchange_leader_without_ledger.md)
- [Replacing the gateways stopped the exchange](exchange_loses_gateways.md)
- [An exchange's member with no data reported 0 open orders](exchange_metrics_zero.md)
- [Only the exchange that had seen lost blocks stopped](exchange_proves_lost_blocks.md)
- [`balance` counted an exit twice](exit_counted_twice.md)
- [`exit --wait` reported twice the funds after a freeze](exit_demands_twice.md)
- [`exit` showed notes to everyone though the operator worked](exit_forced_by_blip.md)
- [Another device's bot made an exit public](exit_forced_by_other_device.md)
- [A pause of seven seconds made an exit public](exit_forced_by_short_pause.md)
- [An exit did not revoke the successors of some moves](exit_misses_unmade_move.md)
- [A passing refusal made `exit` show every note](exit_outwaits_refusal.md)
- [`exit` withdrew from a note that an exchange had seen](exit_pays_from_shown_note.md)
- [A rerun of `exit` did nothing](exit_rerun.md)
- [The test of killed exits waited on the wrong device](exit_test_waited_on_wrong_device.md)
- [An expected failure could hide a lost receipt](expected_failure_hides_loss.md)
- [An expired mandate heard a later order's fills](expired_mandate_hears_fills.md)
- [An order that expires on its way to the log reserves the best price](expiring_taker_hides_best_price.md)
- [An order expires before the time that it shows](expiry_shown_too_late.md)
- [An export that was cut within its genesis was not called invalid](export_cut_in_genesis.md)
- [A restore with an export accepts old keys](export_hides_old_key.md)
- [A restore with an export left the sixth rules at format level 1](export_restore_declines_orders.md)
- [A quote's move that fails in an outage leaves the old price](failed_setting_leaves_old_price.md)
- [A new leader traded past quotes whose makers were slow](failover_passes_slow_maker.md)
- [An exchange made a sale of 1 ETH sell 1.9](false_out_of_links.md)
- [An exchange made one quote sell again and again](false_refill.md)
- [A far expiry panics the wallet](far_expiry_panics_wallet.md)
- [A cut of the fee strands open invoices](fee_cut_strands_invoice.md)
- [A sound order is called invalid when the fee falls](fee_fall_calls_orders_invalid.md)
- [The end of a guarded feed missed the typed client, and shut the page out](feed_end_shuts_out_page.md)
- [A feed keeps the price of a market's former home](feed_keeps_old_home_price.md)
- [On a slow link a builder never got a batch](feed_livelock_slow_link.md)
- [A fence waited for a batch that no trade could fill](fence_waits_for_open_batch.md)
- [An order that was lost four times traded again from another folder](fifth_attempt_orders_twice.md)
- [A fill was announced after its sync had failed](fill_announced_after_failed_sync.md)
- [After a rebuild, a real fill never reached the record](fill_lost_after_rebuild.md)
- [Another device's filled order was shown as lost](filled_order_shown_lost.md)
- [One flipped bit deleted a daemon's later fills](fills_cut_after_bit_flip.md)
- [Final trades stayed in the sequencers' logs](final_trades_stay_on_disk.md)
- [A healthy cluster refused trades just after its first proof](first_proof_shrinks_pool.md)
- [Five replicas stopped with a healthy majority](five_stop_with_a_majority.md)
- [A flickering bid held back others' stops](flickering_bid_holds_stops.md)
- [A flipped bit in an export's last header stops every later export](flipped_export_never_replaced.md)
- [A flipped bit in the wallet's archive hides a fill](flipped_key_hides_fill.md)
- [One client could saturate a cluster](flood_refuses_other_clients.md)
- [Two folders placed one request's order twice, or one said `refused` and the other placed it](folders_disagree_on_order.md)
- [Followers called a note unspent after the leader had named the loss of its receipt](follower_answers_after_displaced_receipt.md)
- [Reading a forgotten order blamed a request id](forgotten_order_reused_id.md)
- [The ledger's client called a paid transaction refused](forgotten_payment_called_refused.md)
- [`balance` paid a finished transfer again](forgotten_transfer.md)
- [Free calls could run every ledger replica out of memory](free_calls_exhaust_ledger_memory.md)
- [Freqtrade could not sell a token with 18 decimals](freqtrade_cannot_sell_fine_amount.md)
- [Freqtrade replaced the same trailing stop again and again](freqtrade_replaces_stop_for_ever.md)
- [Freqtrade sold its owner's other coins](freqtrade_sells_owners_coins.md)
- [Freqtrade sold twice when it placed a stop again below the market](freqtrade_sells_twice_after_outage.md)
- [Freqtrade counted on a suspended stop](freqtrade_stop_suspended.md)
- [Freqtrade was stuck with dust](freqtrade_stuck_with_rest.md)
- [`withdraw` without `--to` paid the first account](fresh_payee_ignored.md)
- [`balance` lists invoices and offers as open after a freeze](frozen_chain_lists_invoices.md)
- [A daemon that was frozen dated most missed fills at its waking](frozen_daemon_misdates_fills.md)
- [A call that waited in a frozen daemon's socket passed the fence](frozen_daemon_passes_fence.md)
- [A leader whose text log blocked was never replaced](frozen_disk_keeps_leader.md)
- [Sequencers wait for ever for a fence on a frozen rollup](frozen_fence_never_ends.md)
- [After a freeze, a daemon announces each broken fill again and again](frozen_fill_comes_back.md)
- [After a freeze, `cancel --hard` stays `unknown`](frozen_hard_cancel_unknown.md)
- [The restore of a frozen rollup never finishes, and every later backup is refused](frozen_restore_never_ends.md)
- [A frozen tab stopped the tab that had the wallet](frozen_tab_stops_other_tab.md)
- [At 4,096 quotes, one new name failed the whole call](full_board_keeps_old_quotes.md)
- [A full disk showed an order's funds as available](full_disk_frees_ordered_funds.md)
- [A page that loaded with a full disk hid its open calls](full_disk_hides_open_call.md)
- [A full disk was called an erasure](full_disk_is_called_erasure.md)
- [A rerun of `operator upgrade` went past an exchange that was still at format level 1](full_exchange_refuses_pins.md)
- [A full disk blocked a resize in silence](full_folder_stops_resize.md)
- [A ledger that was out of memory refused exits and the operator's commands too](full_ledger_refuses_operator.md)
- [A quote stops trading when its proceeds fill its note](full_note_ends_quote.md)
- [Free fill-or-kill orders read a hidden amount](full_note_probes_size.md)
- [`operator upgrade` went past a sequencer that was still at format level 2](full_sequencer_refuses_sealed_orders.md)
- [A daemon refuses to spend a deposit that it called usable](funded_daemon_refuses_order.md)
- [Candles of a wrong date came back when that date came](future_candles_never_erased.md)
- [Candles with a wrong date stay the latest](future_candles_stay_latest.md)
- [Each new leader lifted a halt once the date had gone back](future_rules_lift_halt.md)
- [A gateway that had seen lost final blocks let trading go on](gateway_misses_lost_blocks.md)
- [A gateway's restart during a `replace` lost the order](gateway_outage_loses_replaced_order.md)
- [A dishonest gateway can send a read again](gateway_replays_reads.md)
- [A ledger replica served cold parts of a history that was given up](given_up_cold_parts_served.md)
- [A ledger replica kept the index of a chain that was given up](given_up_ledger_keeps_index.md)
- [A new governor voided the revocations of an unfinished move](governor_replaced_during_move.md)
- [81 small orders locked a whole wallet](grid_locks_wallet.md)
- [Under cancel on disconnect, a refused `/replace` lost the old order](guarded_replace_loses_order.md)
- [Admission counts the whole of a block that pieces can only half fill](half_empty_blocks_overfill_admission.md)
- [A transfer that paid a part said that it paid all](half_transfer.md)
- [A change of leader during a halt cancelled the market's quotes](halt_cancels_restated_quote.md)
- [An added or emptied exchange traded in a halted market](halt_lifted_by_new_log.md)
- [An emptied exchange lost a halt that its first leader had missed](halt_lost_with_stale_member.md)
- [A market cannot be halted while the ledger is down](halt_needs_ledger.md)
- [A market was called halted while an added exchange traded it](halt_shown_for_first_exchange.md)
- [A halt takes a mandate's price away for good](halt_takes_mandates_price.md)
- [A daemon whose terminal closed left its quotes](hangup_leaves_quotes.md)
- [`cancel --all --hard` on another device left an order's note](hard_cancel_all_misses_notes.md)
- [With the exchange away, a hard cancel of everything through the daemon spent no note](hard_cancel_gives_up.md)
- [`cancel --hard` was done with the exchange down, and the order then filled](hard_cancel_misses_other_chain.md)
- [A hard cancel of a filled order ended another order](hard_cancel_of_filled_ends_other.md)
- [Another device's hard cancel of one order can be refused](hard_cancel_refused_on_other_device.md)
- [A rerun of `cancel --all --hard` said `done` and spent no note](hard_cancel_rerun.md)
- [A hard cancel of all skipped the quotes](hard_cancel_skips_quotes.md)
- [Setting or hard-cancelling 4,096 quotes took minutes](hard_cancel_takes_a_minute.md)
- [A hard cancel of another device's order spent the note that its exchange named](hard_cancel_trusts_note.md)
- [A hard cancel left its orders on the book while the ledger was silent](hard_cancel_waits_for_ledger.md)
- [One client's copies of a write all but stopped a ledger with slow links](hedged_writes_clog_ledger.md)
- [A setting that is held up stands after its call's deadline](held_setting_stands_late.md)
- [A short cut during a rolling restart ended every order](hiccup_in_restart_ends_orders.md)
- [At the highest fee, one order burns hundreds of fees](high_fee_burns_funds.md)
- [One ledger replica's hung cold disk held up deposits](hung_cold_disk_stops_deposits.md)
- [A hung disk drops a cancel that shares its call with a setting](hung_disk_drops_mixed_cancel.md)
- [Receipts went on while a disk hung that their batches needed](hung_disk_gets_receipts.md)
- [A leader whose nullifier index hung kept the lead](hung_index_disk_keeps_leader.md)
- [A hung disk under the leader's keys stopped all trading](hung_keys_disk_stops_trading.md)
- [Each leader whose disk hung stayed longer than the last](hung_leaders_stay_ever_longer.md)
- [In Firefox, a hung node holds up the other nodes of its machine](hung_node_holds_up_firefox.md)
- [A hung read of the wallet's disk holds up a cancel](hung_read_delays_cancel.md)
- [A cancel that named its market in the wrong place cancelled every market](ignored_input.md)
- [An interrupted immediate order traded twice](immediate_trades_twice.md)
- [One flipped bit made immediate orders' request ids trade again](immediates_cut_after_bit_flip.md)
- [An import into a ledger's founder outranked later disks](import_after_growth_voids_disks.md)
- [A ledger that was resized crashed after an import](import_after_resize_crashes.md)
- [An interrupted offer that another folder had finished was made a second time](interrupted_offer_taken_twice.md)
- [A node starts on a folder that a killed restore left](interrupted_restore_unmarked.md)
- [`invoice` spends the last free FEE](invoice_burns_last_free_fees.md)
- [`pay` refuses a whole invoice in an ordinary mail](invoice_in_saved_mail.md)
- [Two invoices can share a key](invoice_keys_shared.md)
- [An open invoice makes orders wait for the ledger](invoice_ties_orders_to_ledger.md)
- [A ledger replica with no vote stopped trades](joining_ledger_stops_trades.md)
- [`--json` printed nothing for a mistyped account, and left out what stayed behind](json_gaps.md)
- [A flipped bit in a key file's version kept a sequencer down](key_file_version_flipped.md)
- [A missing key file was made anew, and one that an editor had saved was refused](key_files_as_found.md)
- [A follower without the receipt key signs with an old one](keyless_follower_signs_receipts.md)
- [A refused `pay` or `accept` settles, as it was on its way](killed_accept_passes_bar.md)
- [A command that was killed as it printed stayed unfinished for ever](killed_as_it_prints.md)
- [A killed browser brought back an action that had failed](killed_browser_revives_failed_call.md)
- [A killed fill-or-kill order was shown as filled](killed_fok_shown_filled.md)
- [A killed hard cancel reran as refused, though it took effect](killed_hard_cancel_refused.md)
- [A refused `offer` becomes `done` in the same folder](killed_offer_passes_bar.md)
- [A `replace` stays unknown after a crash](killed_replace_stays_unknown.md)
- [A payment from several accounts stays unknown](killed_shares_stay_unknown.md)
- [A lying gateway could show funds that were spent](known-10-gateway-shows-spent-funds.md)
- [Wallets took receipts that the bond does not cover](known-11-uncovered-receipts.md)
- [Rows of a history had wrong times](known-12-times-of-rows.md)
- [An offer that a higher fee had ended came back when the fee fell](known-14-offer-returns.md)
- [`GET /orders?all=true` left quotes out](known-15-orders-omit-quotes.md)
- [The daemon announced and counted fills unchecked](known-16-unchecked-fills.md)
- [A lying ledger replica can show a wallet a false balance](known-17-lying-ledger.md)
- [A refused ledger transaction could take effect later](known-18-refused-transaction.md)
- [A receipt rested on one follower's word that the signatures were good](known-19-dishonest-sequencer.md)
- [One stolen machine can void the receipts in flight](known-2-one-machine-holds-both-keys.md)
- [The bond pays a fixed sum for a false receipt](known-20-receipts-deter-little.md)
- [A flood of valid exits delayed another without bound](known-21-flood-of-exits.md)
- [An operator could hold a quoting wallet's exit for three exit delays](known-22-exit-after-quotes.md)
- [Strangers could fill the table of refused resends](known-23-free-resends.md)
- [A crowd of queries held up other wallets' catching up and history](known-24-crowds.md)
- [A trader could stall a market, and can fill the book, cheaply](known-26-cheap-stalls-and-a-full-book.md)
- [Some sixty addresses can shrink every client's share of memory](known-27-shrunken-shares.md)
- [A dishonest operator or exchange can fill an order that was cancelled or has just expired](known-28-signed-terms.md)
- [A chain of orders that buys the fee token cannot be run down](known-29-fee-token-chain.md)
- [After an upgrade, the operator's key alone could fork an idle chain](known-3-idle-fork.md)
- [A moved replica's old certificate went on working](known-30-keys-outlive-machines.md)
- [The cryptography has had no outside audit](known-31-unaudited-cryptography.md)
- [A ledger replica could tell which batches held a wallet's trades](known-32-replica-learns-batches.md)
- [Metrics showed anyone when trades were made](known-33-live-metrics.md)
- [`exit` exposed more than it had to](known-34-exit-exposes-more.md)
- [A taker could link a maker to a withdrawal on a quiet chain](known-35-withdrawal-shares-batch.md)
- [Deposits and withdrawals are public, and a small crowd hides little](known-36-edges-and-crowds.md)
- [Core dumps and swap could hold notes and keys](known-37-dumps-and-swap.md)
- [A false exchange can learn a trader's key at another](known-38-false-exchange-learns-key.md)
- [With one of three replicas down, a restart of a second stops the group](known-39-restart-beside-a-dead-member.md)
- [Losing most of a group's disks loses receipts](known-4-most-disks-lost.md)
- [Losing every builder's disk on a long chain can make receipts late](known-40-every-builder-wiped.md)
- [Admission did not count the builder's memory](known-41-builders-memory.md)
- [Followers could fill their disks while the leader took trades](known-42-followers-fill-up.md)
- [A paused ledger replica stopped trading for seconds](known-43-paused-ledger-leader.md)
- [A wallet on a full disk showed no balance](known-44-balance-on-full-disk.md)
- [A busy wallet's memory had no bound](known-45-busy-wallet-grows.md)
- [Some short stalls and some memory were never explained](known-46-unexplained-stalls.md)
- [A new pool was believed in all that it claimed](known-47-cold-pool.md)
- [A long outage spent the honest receipt key](known-48-outage-spends-key.md)
- [A fill that the exchange has forgotten never reaches the record](known-5-forgotten-fill.md)
- [Refusals on a cluster that looks healthy](known-50-needless-refusals.md)
- [The fee does not always cover the cost](known-51-fee-below-cost.md)
- [The README understated the delay of an exit](known-52-delay-of-an-exit.md)
- [Tests that were loosened, failures that were never traced, and what was not run](known-53-weak-tests.md)
- [The quick fault schedules failed on a machine that was short of CPU](known-54-starved-fault-schedules.md)
- [A restored exchange revives cancelled orders](known-6-restored-exchange.md)
- [A wiped sequencer filled its cache's disk while it caught up](known-60-cache-disk-fills.md)
- [Six of 10,000 simulator seeds failed](known-61-simulator-seeds.md)
- [A copied folder paid a request id again](known-8-copied-folder.md)
- [`Purse` took a gateway's refusal on trust](known-9-purse-trusts-refusals.md)
- [One flipped bit in a list of known nodes stranded a gateway](known_nodes_unchecked.md)
- [With no gateway, a ladder of quotes fails and blocks other orders](ladder_waits_for_dead_gateway.md)
- [A gateway could take the time out of an offer](lapsed_offer.md)
- [A taker pays a move for an offer that only the clock has ended](lapsed_offer_costs_taker.md)
- [A large ask is refused at each setting after a fill](large_quote_lacks_room.md)
- [A partly filled sale cannot be replaced with its first amount](larger_replace_lacks_room.md)
- [Removing a sequencer removed the last builder](last_builder_removed_with_sequencer.md)
- [A refusal spent a wallet's last fee](last_fee_burnt_by_refusal.md)
- [A restored wallet called late actions final](late_after_restore.md)
- [A wait for a larger bond is reported as a backlog](late_batch_waits_for_bond.md)
- [A late cancel of all ended orders that were placed long after it](late_cancel_all_ends_later_order.md)
- [A rollback that was noticed late lifted a halt](late_gateway_lifts_halt.md)
- [A market order traded late, far outside its slippage](late_market_order.md)
- [Another folder's late repeat of a `replace` stays unknown](late_replace_repeat_unknown.md)
- [A late replacement from another device gets one fill](late_replacement_fills_once.md)
- [A late copy of a sweep fired a stop](late_sweep_fires_stop.md)
- [Constant reorganizations made receipts late](late_under_reorgs.md)
- [Batches of orders time out in a wallet with little FEE](later_batch_times_out.md)
- [A node that joined after many authorities refuses a much later one](later_node_refuses_rotation.md)
- [An exchange can spot the fills of a note's later quotes](later_quotes_can_be_spotted.md)
- [A leader that was cut off from every exchange kept the lead](leader_cut_from_exchanges.md)
- [A leader that lost its large packets kept the lead](leader_loses_large_packets.md)
- [A leader whose links to the gateways lost many packets kept the lead](leader_loses_packets_to_gateways.md)
- [A leader that could not be called was never replaced](leader_port_closed.md)
- [A leader whose port took no new connections kept the lead](leader_takes_no_new_callers.md)
- [Three suspected faults of the third rules](leads-on-the-third-rules.md)
- [With `--ledger` alone, a wallet still called the exchange](ledger_alone.md)
- [An old charter ended an exchange's orders as `fee_raised`](ledger_backup_ends_orders.md)
- [A restored ledger went unnoticed, and receipts were given that could not settle](ledger_backup_forgotten.md)
- [No `final` message covered a fill that was found on the ledger](ledger_fill_never_final.md)
- [A ledger leader that alone was short of disk refused every post](ledger_leader_short_of_disk.md)
- [A ledger that had once gone back warned of it at every start](ledger_stays_marked_as_old.md)
- [A daemon that restarted with another exchange's URL forgot its quotes](leftover_on_unnamed_exchange.md)
- [The warning of format level 1 named only the freeze](level_warning_understates.md)
- [One trader's lists failed other clients' reads](lists_fail_other_readers.md)
- [A mandate that could still trade was called filled](live_mandate_called_filled.md)
- [A quote that could trade was called off the book](live_quote_called_off_book.md)
- [The load's idle clients did not finish connecting](load_crowd_waits_for_old_leader.md)
- [The load tool failed if the ledger lost power while it funded its traders](load_fails_at_floor.md)
- [The load tool hung after a failover, and misnamed what it saw](load_hangs_after_failover.md)
- [A load run with many traders never closed](load_leaves_unguarded_quote.md)
- [A load through an exchange never traded again after its lease lapsed](load_never_renews_lease.md)
- [`veil load` sends one maker's trades one at a time, and they wait longer and longer](load_queues_behind_poor_maker.md)
- [A steered trade filled on other terms](load_steers_to_another_maker.md)
- [A locked page kept the phrase](locked_page_keeps_phrase.md)
- [A member that has missed candles calls its own up to date](lone_member_calls_gap_current.md)
- [A lone prover that slowed to a fifth made receipts late](lone_prover_slows.md)
- [The only sequencer could not mend a damaged batch file](lone_sequencer_mends_batch.md)
- [One duration crashed the daemon](long_duration_kills_daemon.md)
- [Hundreds of moves on a slow link block a wallet](long_flight_blocks_wallet.md)
- [A restored long history counted a claim twice](long_history_claim.md)
- [One look at another exchange sends all later orders there, so a stop-loss never fires](look_moves_later_orders.md)
- [A gateway forgot a receipt that it had looked up](looked_up_receipt_forgotten.md)
- [On a short disk, a look-up that spanned three windows was never answered](lookups_never_answered.md)
- [`restore --without-keys` cannot bring a cluster back if the lost key is the authority](lost_authority_stops_restore.md)
- [A missing file of a final batch stopped its sequencer](lost_final_batch_stops_sequencer.md)
- [The wallet missed the loss of a block that it had called final](lost_final_blocks.md)
- [A restore without the receipt key stays shut after that key is replaced](lost_receipt_key_stops_restore.md)
- [A lost request file paid its id again](lost_request_file_pays_again.md)
- [A setting that no exchange had is called done](lost_setting_called_done.md)
- [In a market with a lot, four small trades ended a large quote](lot_ends_large_quote.md)
- [The sample maker stopped quoting when its exchange was removed](maker_outlives_exchange.md)
- [A malformed write was told to try again](malformed_write_called_unavailable.md)
- [A mandate's old price trades after a line that cannot be parsed](mandate_bad_line_keeps_price.md)
- [A mandate cannot be moved with the amount that it has left](mandate_cannot_move_odd_rest.md)
- [`quote` printed a total that went back](mandate_filled_goes_back.md)
- [`quote` misses a mandate's last fill](mandate_last_fill_untold.md)
- [A mandate does not follow a member that has moved](mandate_misses_moved_member.md)
- [A mandate's line for 1 ETH sold 11](mandate_oversells_after_failover.md)
- [A cancelled mandate opened again](mandate_placed_again.md)
- [The test of mandates waited for the wrong quote](mandate_test_hears_wrong_quote.md)
- [Another device's fills lack their order once many orders have traded](many_orders_unnamed.md)
- [An old ledger log replayed into other blocks](marked_key.md)
- [A stranger's 64 bytes kept an upgraded ledger or exchange from starting](marked_signature.md)
- [A market order paid 2,100 while another exchange asked 2,000](market_order_misses_best_ask.md)
- [A market order slips 10% just after its exchange changes its leader](market_order_slips_at_failover.md)
- [One damaged bit in `market-rules` halted another market](market_rules_unchecked.md)
- [A match that was refused twice as a resend ended a resting order](match_barred_twice.md)
- [Sequencers that all went back to a backup ignored their memos](memos-show-backup.md)
- [A second device took a merge for a trade](merge_seen_as_trade.md)
- [A sequencer showed the ledger's counts as zero while it did not know them](metrics_zero_when_unknown.md)
- [One missed fill hid all later fills of its order](missed_fill_hides_later_fills.md)
- [A setting was done with less than its amount open](missed_fill_shrinks_setting.md)
- [Moving a lone ledger replica while newcomers copied it founded a new chain](move_during_growth_founds_chain.md)
- [A move of the archive outlived its replica](move_outlives_replica.md)
- [A quote outlived a restart in a moved folder](moved_folder_leaves_quotes.md)
- [Moving an exchange's members loses its candles](moved_members_lose_candles.md)
- [A replica that never starts after its move pages nobody](moved_replica_pages_nobody.md)
- [Moving the sequencers' leader suspended every order](moving_leader_suspends_orders.md)
- [Under a name with only an IPv6 address, nodes ran and could not be reached](name_with_only_ipv6.md)
- [A pasted mail overflowed the wallet's stack](nested_mail_stops_wallet.md)
- [After a rebuild, `/fills` never became `up_to_date`](never_up_to_date_after_rebuild.md)
- [Answers that named a new era earned credit, and a slow log then filled](new_era_fills_log.md)
- [Resends that named an old era kept a slow link busy for 25 s](old_era_resends_fill_link.md)
- [A new market in FEE stopped freqtrade](new_fee_market_stops_freqtrade.md)
- [A market's new home leaves its stops behind](new_home_strands_stop.md)
- [A young backup went unnoticed soon after the receipt key was replaced](new_key_hides_backup.md)
- [A flood under new keys leaves no timer for a trader with no order](new_keys_fill_the_marks.md)
- [A new least value ends a resting order](new_least_ends_resting_order.md)
- [New ledger replicas forgot the count of breaks, and a cancelled order traded](new_ledger_hosts_forget_breaks.md)
- [Create opened another tab's wallet](new_phrase_opens_other_wallet.md)
- [After a new tick, a change of leader ends a quote](new_tick_ends_quote_at_failover.md)
- [A new tick ends a triggered stop halfway](new_tick_ends_stop_halfway.md)
- [A restarted voter waited for ever behind a newcomer's longer log](newcomer_ahead_stops_group.md)
- [No backup was made while the sequencers had no majority](no_backup_without_majority.md)
- [A replica that once could not start a thread never took a snapshot again](no_snapshots_after_thread_limit.md)
- [The page read "2.500" as 2.5](number_with_two_readings.md)
- [An order's odd rest locks its proceeds](odd_rest_locks_proceeds.md)
- [A restart invented a fill of a cancelled quote](offer_as_fill.md)
- [An interrupted offer's rerun shared its note with a later order](offer_shares_orders_note.md)
- [Fills that were found on the ledger never get their receipts](offline_fills_lack_receipts.md)
- [A crashed daemon's quotes stood for 10 s into its restart](old_calls_delay_crash_cancel.md)
- [A replaced data key went on reading an exchange's disk](old_data_key_reads_on.md)
- [On an idle chain, a replaced data key went on reading the sequencers' disks](old_data_key_reads_sequencer.md)
- [`cluster publish` from an old copy of the directory takes nodes out of monitoring](old_directory_hides_nodes.md)
- [An old copy of the cluster's directory lifts a halt](old_directory_lifts_halt.md)
- [An old copy of the cluster's directory moves a market's home](old_directory_moves_home.md)
- [A sequencer on a given-up disk fed a builder, and a later receipt was broken](old_disk_feeds_builder.md)
- [After an upgrade from 0.3.0, `/fills` lacked the earlier fills](old_fills_unnumbered.md)
- [A cluster from before a new data key overwrote the backup](old_key_overwrites_backup.md)
- [Replaced receipt keys could take the whole bond](old_keys_drain.md)
- [A refusal by 0.5.0 binds only its own folder](old_refusal_binds_one_folder.md)
- [A refusal by 0.5.0 ends an offer that another folder has made since](old_refusal_voids_offer.md)
- [Another folder placed an order again under a request id from before the upgrade](old_request_id_placed_again.md)
- [Before an upgrade, sequencers ignored proof of a lost receipt](old_rules_ignore_lost_receipt.md)
- [Sequencers on old disks overwrote the only backup](old_sequencers_overwrite_backup.md)
- [A payment of 0.5.0 that is on its way is paid twice](old_withdrawal_arrives_late.md)
- [An older setting undid a newer one](older_setting_wins.md)
- [Copying an exchange's members one at a time ended every order](one_at_a_time_copies_end_orders.md)
- [One order that cannot be funded holds up the others](one_call_blocks_others.md)
- [One member on a copy ended every order](one_copy_ends_orders.md)
- [Only the gateways that had seen lost blocks stopped](one_gateway_proves_lost_blocks.md)
- [One note could fill the room for orders that have just ended](one_note_fills_ended_rows.md)
- [One slow second made a prover claim to be starved](one_slow_second_refuses.md)
- [One trader can fill an exchange's share of the order table](one_trader_fills_table.md)
- [`replace` says that an open order has ended](open_order_called_ended.md)
- [An order was reported as open, and then ended while it waited to enter](open_order_dies_in_line.md)
- [Seeds of the order path's simulation that failed](order-seeds-fail.md)
- [An order traded after its exchange's gateway had called the match spent, invalid or expired](order_ended_by_lying_gateway.md)
- [An order with no limit on fills ends after 64](order_ends_after_64_fills.md)
- [A dishonest exchange can take an order's id](order_id_taken_by_exchange.md)
- [A browser's waiting order trades when its laptop wakes](order_outlasts_sleep.md)
- [An immediate order was `refused` on the word of its exchange's gateway, and traded](order_refused_by_lying_gateway.md)
- [After an orderly stop, a daemon on another exchange could not cancel while the old one was down](orderly_stop_needs_old_exchange.md)
- [One member's wrong clock expired resting orders](orders_expire_on_failover.md)
- [Orders and quotes stayed `open` after a freeze](orders_open_after_freeze.md)
- [An exchange that was added during a failed rotation lost its traders](orders_orphaned_by_rotation.md)
- [`orders` showed a quote at a price that it had left](orders_stale_price.md)
- [Another device's command can end an order that has just been placed](other_device_ends_new_order.md)
- [A command ended another device's offer or order, and did not say so](other_devices_note_spent_silently.md)
- [A folder said what it could not know of another's orders](other_folders_orders.md)
- [A finally spent note settled again after the ledger and the sequencer went back together](other_gateway_spends_final_note.md)
- [Another folder's smaller payment passed for a part of this one](other_terms_taken_for_part.md)
- [Two overlapping exports replaced a good file with a broken one](overlapping_exports_ruin_file.md)
- [An overload ends the quotes that a maker moves](overload_ends_moved_quotes.md)
- [A member that had just voted could depose the leader that it elected](overtaken_election.md)
- [`own_account` was false between the trader's own accounts](own_account_column.md)
- [The page's advice made a deposit twice](page_advice_pays_twice.md)
- [The page did not announce suspended orders](page_announces_suspended_stop.md)
- [The page showed nothing as available during an outage](page_available_zero.md)
- [Visitors behind a proxy used up the health check's allowance](page_behind_proxy.md)
- [The page blamed the wallet for the cluster's outage](page_blames_wallet.md)
- [The trading page cannot cancel if it is loaded while the ledger is down](page_cancel_needs_ledger.md)
- [The page had a verdict and a list of nodes of its own](page_differs_from_status.md)
- [Later notices pushed an invoice off the page](page_drops_invoice.md)
- [The page can forget a call when the browser is killed](page_forgets_call.md)
- [The trading page has no Cancel all when only mandates or quotes are open](page_hides_mandate.md)
- [The page's market order traded at twice the price that it showed](page_late_market_order.md)
- [A stranger's markets could stop everyone's trading page](page_lists_every_market.md)
- [The page lost clicks while a list changed](page_loses_clicks.md)
- [The page bought ten for 0 010](page_misreads_numbers.md)
- [The web page called moved replicas down](page_misses_moves.md)
- [After a node was removed, the page named the wrong one as down](page_names_wrong_node.md)
- [After a long outage, the page never showed a call's outcome](page_never_learns_outcome.md)
- [A saved call was sent to another chain](page_repeats_call_on_other_chain.md)
- [The page sent a retry to another wallet, and could not use a base64 token](page_retries_at_other_wallet.md)
- [The page showed a paid or expired invoice as payable](page_shows_ended_invoice.md)
- [The page showed another wallet's invoice](page_shows_other_wallet.md)
- [The page sends a stop that is already reached while an unrelated exchange is down](page_stop_fires_in_outage.md)
- [The page called a stop open that had traded](page_stop_trades_unsaid.md)
- [A second tab sent a withdrawal whose first outcome was unknown](page_tabs_share_no_calls.md)
- [A watching wallet's page offered every way to spend](page_watch_only_spends.md)
- [With no builder, the web page said that no receipt was overdue](page_with_no_builder.md)
- [A payment that another folder made anew is called refused](paid_anew_called_refused.md)
- [Resends that fell due together held up receipts in a slow log](parked_resends_fill_log.md)
- [Two folders that ran one request at once made two orders, or refused one that stood](paused_folder_orders_twice.md)
- [A paused gateway got a refused action a receipt after a rebuild](paused_gateway_revives_refused.md)
- [`pay` is refused as locked although its funds are available](pay_beside_order_lacks_fees.md)
- [A new payee that had traded once could not withdraw](payee_cannot_withdraw.md)
- [A signature for 25 USDC settled as 198,025](payment_drains_note.md)
- [The two sides of a payment show different times](payment_times_differ.md)
- [A pipelined order passes a cancel of all](pipelined_call_passes_cancel.md)
- [A pipelined setting loses to an earlier call](pipelined_setting_refused.md)
- [`--place-again` drops an order's limit on fills](place_again_drops_fill_limit.md)
- [`orders --place-again` brought back an order that another device had cancelled](place_again_revives_cancelled.md)
- [A row's place showed how many orders all traders had opened](place_counts_all_orders.md)
- [A planted defect could be no defect](planted_deposit_leaves_no_trace.md)
- [A copied folder repeated an offer that had no FEE for a move](poor_offer_made_again.md)
- [One broken link, from the posting builder to the ledger's leader, stopped settlement](poster_cut_from_leader.md)
- [A posting builder that cannot get a group's proof is never replaced](poster_gets_no_group_proof.md)
- [A builder that got no proofs stayed the poster](poster_gets_no_proofs.md)
- [A power cut as a rebuild began left the sequencers waiting](power_cut_as_rebuild_begins.md)
- [After a loss of power, the repeat of a `POST /quotes` counted as a new call](power_loss_repeats_quotes.md)
- [What a challenge took for a given-up receipt paid for later lateness](prepaid_lateness.md)
- [Prices of tokens with 18 decimals were wrong](price_overflow.md)
- [`history` in a pager stopped the wallet's daemon](printing_holds_wallet.md)
- [One stolen prover could freeze the chain, and a restart brought a hang back into the pace](prover_overstates_time.md)
- [A prover that was starved from its start did not count as short of cores](prover_starved_from_start.md)
- [A prover that held over 16,384 proofs was never heard again](prover_with_too_many_proofs.md)
- [Provers never learned of a revocation](provers_miss_revocations.md)
- [`cluster publish` needs the ledger](publish_needs_ledger.md)
- [An order that another device put back stayed `cancelled` after it filled](put_back_order_shown_cancelled.md)
- [A builder's last post breaks a receipt after a quick restore](quick_restore_breaks_receipt.md)
- [A restart left a busy maker's quiet quotes on the book](quiet_quote_survives_crash.md)
- [A starting daemon refused its first quotes as cancelled](quote_at_start.md)
- [A quote on a second device ends the first one's offer with no warning](quote_ends_offer_unwarned.md)
- [A quote ended early when its market's rules changed](quote_ends_on_new_rules.md)
- [A quote filled at its limit](quote_fills_at_its_limit.md)
- [Quotes ignore the lot](quote_ignores_lot.md)
- [A quote shows a limit that was not signed](quote_limit_not_signed.md)
- [A quote loses its place at an exchange of 0.5.0](quote_loses_place_on_old_exchange.md)
- [A quote was done on a note that a command had spent](quote_on_note_spent_by_command.md)
- [A quote was done on a note that the daemon had spent](quote_on_spent_note.md)
- [A quote that was set to 1 ETH sold 11 after the sequencers' leader hung](quote_oversells_after_failover.md)
- [A quote ended after 32,768 settings](quote_runs_out_of_rows.md)
- [A setting that timed out traded 20 s later](quote_set_after_deadline.md)
- [A quote that was set to 2 ETH sold 11](quote_trades_over_its_amount.md)
- [Quotes held up to 76 times their size](quotes_lock_funds.md)
- [A refused `replace` lost the old order if another device spent meanwhile](raced_replace_loses_order.md)
- [Raising the best bid fired a sell stop](raised_bid_fires_stop.md)
- [A reader's idle connections block the owner's cancel](reader_uses_up_files.md)
- [An orderly reboot in a group of five waited for two stopped members](reboot_in_five_waits.md)
- [After a rebuild, earlier notes cannot be merged or cancelled with `--hard`](rebuild_blocks_old_notes.md)
- [A rebuild frees request ids that were refused](rebuild_frees_refused_ids.md)
- [A restart soon after a rebuild counted sound sequencers as lost](rebuild_half_applied.md)
- [A post that waited in the ledger's pool overtook a rebuild](rebuild_overtaken_by_pool.md)
- [`cluster rebuild` started nodes without `--yes`](rebuild_starts_nodes.md)
- [`cluster rebuild` did not return while a gateway or an exchange was down](rebuild_waits_for_dead_gateway.md)
- [`cluster rebuild` failed with one disk left, and advised what had just been done](rebuild_with_one_disk_left.md)
- [A broken receipt was given the block of another batch](receipt_block_drifts.md)
- [Sequencers gave receipts, and then let the rollup freeze](receipts_just_before_freeze.md)
- [`recover --hosts` asked for an option that it does not have](recover_asks_for_missing_flag.md)
- [`recover` replaced a majority that other nodes could see at work](recover_beside_live_majority.md)
- [`recover` called blocks lost that it had kept](recover_calls_kept_blocks_lost.md)
- [`recover` succeeded although final blocks were lost](recover_misses_lost_blocks.md)
- [No command went ahead with empty sequencers and one ledger replica](recover_needs_empty_sequencers.md)
- [`recover` gave up the surviving leader while it restarted](recover_passes_restarting_survivor.md)
- [A recovery of the ledger rebuilt the sequencers unannounced](recover_rebuilds_unannounced.md)
- [A recovery trusted a disk that a rebuild had given up](recover_trusts_given_up_disk.md)
- [`recover` waited 15 minutes for a gateway that was lost](recover_waits_for_lost_gateway.md)
- [A recovery from the leader lost a receipt that it had given](recovered_leader_lacks_receipt.md)
- [A quote that had moved was put back at its old price, or its old limit](refill_at_old_price.md)
- [A quote whose fourth fill fell into a change of leader was not put back](refill_lost_in_failover.md)
- [The daemon put a quote back after `cancel --all`](refill_undoes_cancel.md)
- [A step that is filled twice shows the difference](refilled_step_shows_amounts.md)
- [A refunded deposit was called tradable](refunded_deposit.md)
- [A broken trade is not in the history if its deposit was refunded](refunded_deposit_hides_broken_trade.md)
- [A refused action got a receipt after a rebuild](refusal_after_rebuild.md)
- [A resend that was refused for good settled after a restore](refusal_lost_with_young_backup.md)
- [A client with no funds fills the ledger's memory](refusals_fill_ledger_memory.md)
- [The ledger keeps refused transactions with no bound](refusals_have_no_bound.md)
- [A feed that was refused cancelled the daemon's earlier orders](refused_feed_cancels_orders.md)
- [Refused orders used up a sequencer's reserve of disk](refused_orders_fill_reserve.md)
- [A refused `pay` or `accept` is paid by another folder](refused_pay_paid_by_standby.md)
- [A wait for pieces never ended](refused_piece_never_resent.md)
- [A setting was refused although it had traded](refused_quote_trades.md)
- [The Python client takes a lasting refusal for a timeout](refused_repeat_times_out.md)
- [A repeat is refused, and the order then trades](refused_repeat_trades.md)
- [A refused `replace` ended the old order](refused_replace.md)
- [A refused `replace` ends the old order](refused_replace_ends_order.md)
- [A quote sold after its setting was refused and its cancel was done](refused_setting_leaves_old_quote.md)
- [A refused transfer was paid after a restore](refused_transfer_paid_after_restore.md)
- [A gateway refused a settled action under an old log's charter](refused_under_old_charter.md)
- [Another folder paid a refused request](refused_withdrawal_paid_by_standby.md)
- [A member that died as a candidate waited for a dead one](rejoining_as_a_candidate.md)
- [Listing a token again lifted its halt below format level 2](relisting_lifts_halt.md)
- [A node that was removed after a restore kept its access](removal_ignored_after_restore.md)
- [`cluster remove` left only a replica whose disk hung](remove_leaves_lagging_voter.md)
- [The rerun of `cluster remove` leaves an exchange in the log](remove_rerun_keeps_exchange.md)
- [A refused removal had already shrunk the ledger](remove_stops_half_done.md)
- [A poster that was removed or cut off stopped its successor's groups](removed_builder_keeps_provers.md)
- [A removed exchange pages when another takes its address](removed_exchange_pages.md)
- [A gateway that stays away can empty an intact book at the exchange's start](removed_gateway_empties_book.md)
- [A removed gateway stayed connected after a failed rotation](removed_gateway_stays.md)
- [An exchange went on calling a removed gateway after `rotate-key authority`](removed_gateway_under_new_authority.md)
- [A setting that had sold was `refused` at a daemon that had restarted on another exchange](repeat_asks_other_exchange.md)
- [The page and CCXT call a sold order open after a repeat](repeat_calls_sold_order_open.md)
- [A repeat from another folder gives an ended order terms of its own](repeat_invents_limit.md)
- [A repeated transfer names a wallet's unused accounts](repeat_names_unused_accounts.md)
- [After a crash, the repeat of a quotes call is `unknown` while an exchange that was never used is down](repeat_needs_unused_exchange.md)
- [The repeat of a batch or of a CCXT cancel says that it has not taken effect](repeated_batch_denied.md)
- [A repeated cancel of all ends later orders](repeated_cancel_all_sweeps_again.md)
- [A repeated request wrote a mandate with other terms](repeated_mandate_has_other_terms.md)
- [A quote whose call was repeated was never put back](repeated_quote_not_refilled.md)
- [`replace` cut `--fills 1000` to 256](replace_cuts_fills.md)
- [`replace` dropped an order's `--fills`](replace_exceeds_fills.md)
- [`replace` lengthened an order's life while the ledger stood still](replace_extends_life.md)
- [`replace` from a second device left both orders](replace_leaves_both.md)
- [A `replace` under way put a cancelled order back](replace_outlives_cancel.md)
- [The rerun of a `replace` placed its order after a cancel](replace_rerun_after_cancel.md)
- [A replica that was replaced at its own address kept its certificate](replace_same_address.md)
- [A dishonest exchange chose the terms that a second device's `replace` signed](replace_signs_exchanges_price.md)
- [An exchange could show a second device one order in place of another](replace_takes_other_orders_terms.md)
- [Replacing a triggered stop makes it wait again](replace_undoes_trigger.md)
- [A `replace` that needed the old note could lose both orders](replace_with_move.md)
- [An order that another device replaced stayed `cancelled` on the one that placed it](replaced_order_shown_cancelled.md)
- [The feed never told that `replace` ended a quote](replaced_quote_not_told.md)
- [A stop that is being replaced reserves the best ask](replaced_stop_hides_best_price.md)
- [A replacement takes away the fills that a stop was given](replaced_stop_loses_fills.md)
- [The replacement of a triggered stop waits again after a crash](replaced_stop_waits_again.md)
- [A ledger replica can guess a withdrawal's block](replica_guesses_withdrawal.md)
- [A setting within `limit` was done with less than `amount` open](reprice_of_matched_quote.md)
- [A flood of requests holds up every exchange's verdicts](requests_hold_up_the_publisher.md)
- [An ordinary requote fires other traders' stops](requote_fires_stops.md)
- [A rerun of an interrupted `cluster add` adds the exchange twice](rerun_add_doubles_exchange.md)
- [The rerun of a killed `mandate` cancelled it, and said that it was done](rerun_cancels_mandate.md)
- [The rerun of a killed `cancel --all` listed no orders](rerun_of_cancel_lists_nothing.md)
- [A repeated `recover` took the returned old majority for recovered](rerun_recover_believes_old_majority.md)
- [A rerun was refused as cancelled, although nobody had cancelled it](rerun_refused_as_cancelled.md)
- [A rerun of a paid withdrawal said `failed`](rerun_says_failed.md)
- [With no builder up, a resend of a settled action stayed unknown](resend_needs_builder.md)
- [With the only builder's disk full, a resend of a settled action stayed unknown](resend_needs_builders_disk.md)
- [One setting of a quote sold its amount twice](resent_move_sells_twice.md)
- [Three of 1,000 simulator seeds that resize a group failed](resize_seeds_fail.md)
- [A second `add` added more replicas, a refused `remove` was half done, and a restart suspended every order](resizing-reruns.md)
- [An orderly restart of the leader ended leases](restart_ends_leases.md)
- [A sequencer forgot the heights that its log had jumped over](restart_forgets_jumps.md)
- [An order that another device traded while the daemon was down is in no list or stream](restart_hides_traded_order.md)
- [A restart during the wait for a silent gateway revived a cancelled order](restart_in_doubt_revives_order.md)
- [`cluster restart` left the local maker on the old program](restart_leaves_old_maker.md)
- [One crash during a rolling restart stopped a healthy majority](restart_needs_first_witness.md)
- [`cluster restart` did not wait for a ledger replica's new index](restart_outruns_index.md)
- [`restart --exec` did not wait for a node of 0.6.0](restart_outruns_old_release.md)
- [`restart --exec` took replicas behind a firewall for down](restart_takes_rejected_for_down.md)
- [A rolling restart took a failed read for a whole index](restart_takes_silence_for_index.md)
- [With a builder down, a rolling restart of the sequencers stopped trading](restart_with_dead_builder.md)
- [A young backup went unnoticed if the gateways restarted too](restarted_gateway_misses_backup.md)
- [A restarted sequencer filled its disk with a snapshot, and stayed down](restarted_sequencer_fills_disk.md)
- [A sequencer that has started since the builders went down takes no cancel](restarted_sequencer_needs_builder.md)
- [A restore's check passed with keys that the chain had replaced](restore_accepts_old_keys.md)
- [A restore from a machine with a fast clock let a restart lift later halts](restore_clock_lifts_halt.md)
- [A restore onto new hosts drops the markets' homes](restore_drops_homes.md)
- [The first trials of backups and restores found seven faults](restore_first_trials.md)
- [A restore left old keys in the nodes' folders](restore_keeps_old_node_keys.md)
- [Restored sequencers lacked the operator's key](restore_lacks_operator_key.md)
- [After a restore, a wallet cannot challenge its broken receipts](restore_locks_up_receipts.md)
- [A restore's check passed without the data key that the sequencers used](restore_misses_new_data_key.md)
- [A restore gives one token's rules to another](restore_moves_rules_to_other_token.md)
- [`restore --without-keys` failed if a key's file was missing](restore_needs_lost_key_file.md)
- [A restore that undoes `rotate-key governor` can leave the chain with no governor](restore_needs_old_governor.md)
- [A restore gave up its own backup's receipts when a restored node started without its data](restore_passes_empty_nodes.md)
- [A restore brought the old authority's certificates back](restore_revives_old_authority.md)
- [After a restore, `challenge` collects nothing for most lost receipts](restore_strands_compensation.md)
- [A halted market trades during a restore](restore_trades_in_halted_market.md)
- [A restore asked for a data key that no sequencer ever had](restore_wants_unused_data_key.md)
- [A restore wrote any path that its backup named](restore_writes_any_path.md)
- [A restored folder showed a wrong balance as up to date](restored_maker_misses_fills.md)
- [A restored folder showed too large an amount](restored_order_too_large.md)
- [After a restore, an open invoice was called ended](restored_page_calls_invoice_ended.md)
- [A restored folder lists a fill from the other side](restored_rows_swap_side.md)
- [Resuming orders fired a stop](resume_fires_stops.md)
- [A cancelled order traded after a restore that the memos could have shown](resume_ignores_memos.md)
- [Parts stayed on a retired cold disk](retired_disk_keeps_parts.md)
- [Other gateways were not told of a receipt that was first given to a resend](retry_receipt_not_spread.md)
- [A device that catches up gives trades wrong times](returning_device_misdates_trades.md)
- [A returning ledger replica served blocks that had been given up](returning_ledger_serves_lost_blocks.md)
- [Wallets stopped when old ledger machines became gateways](reused_ledger_host_stops_wallets.md)
- [A stranger's revocations freeze a chain with a short exit delay](revocations_freeze_chain.md)
- [`revoke` passed over an offer that could still be taken](revoke_after_clock_jump.md)
- [A lying gateway made `revoke --all` leave an offer open](revoke_all_believes_gateway.md)
- [A parked note stopped `revoke --all`](revoke_all_parked.md)
- [A revocation stayed done after its receipt was broken](revoke_done_after_broken_receipt.md)
- [A revocation missed an offer after a fall of the fee](revoke_misses_offer_after_fee_fall.md)
- [Another device's `revoke` missed an offer of nearly all FEE](revoke_misses_offer_of_all_fee.md)
- [Another device's `revoke` missed the offer of a wallet with no FEE](revoke_misses_unmarked_offer.md)
- [A rival spend was answered with the other's receipt](rival_receipt.md)
- [A rolled-back local cluster loses its maker](rollback_strands_maker.md)
- [A rolled-back exchange revived cancelled orders if it could not read the gateways' mark](rollback_with_gateway_away.md)
- [An exchange that went back to a snapshot revived cancelled orders](rolled_back_exchange_revives_order.md)
- [A failed copy of the markets' rules was never tried again](rules_copy_not_retried.md)
- [A market's rules kept wrong decimals if they were set just after `list-token`](rules_keep_wrong_decimals.md)
- [`balance` called a running `fund` interrupted](running_called_interrupted.md)
- [One lost answer from S3 was blamed on another writer](s3_backup_blames_another_writer.md)
- [A backup to S3 never finishes on a slow link](s3_backup_on_slow_uplink.md)
- [An upgrade would have hidden one note in 16 million](salts_from_before_ladders.md)
- [An operator could put a trader's note where the phrase did not find it](same_action.md)
- [Two folders paid one request id after a reorg](same_id_twice_after_reorg.md)
- [A second `fetch_my_trades` with the same `since` lacks the trade that the first gave](same_read_loses_trade.md)
- [OpenAPI's `Done_Cancelled` lacked the order's fields](schema_lacks_fields.md)
- [A second folder shrank an order that had been signed again](second-folder-shrinks-order.md)
- [A deposit vanished from another device's `balance`](second_device_balance.md)
- [Changing one market halted another, below format level 2](second_directory_halts_again.md)
- [Fills on a second exchange never reached the record](second_exchange_fills.md)
- [A second exit floods the inbox, and fails](second_exit_floods.md)
- [Opening a feed hid a price change from other feeds](second_feed_hides_price.md)
- [A second restart makes sequencers forget a restore](second_restart_forgets_restore.md)
- [A folder that saw a broken withdrawal cannot resolve its request id](seen_broken_withdrawal_unknown.md)
- [A leading sequencer that alone had lost a link kept the lead](sequencer_leader_cut_off.md)
- [A new setting was lost when its daemon was late for a new leader](setting_after_outage_is_lost.md)
- [A setting gets more or fewer fills than it asked for](setting_miscounts_fills.md)
- [A setting is done on a row that is about to be replaced](setting_overtakes_signing.md)
- [A setting is done and never reaches the book](setting_spent_by_earlier_fill.md)
- [A repeated setting was `done` though it never took effect](setting_taken_for_old_quote.md)
- [Other work on the provers' cores made every receipt late](shared_cores_make_receipts_late.md)
- [Moving bid and ask past each other could lose the bid](shift_meets_own_quote.md)
- [The repeat of a request with a short id fails](short_id_repeat_refused.md)
- [A shown price could not be traded](shown_price.md)
- [A stop with a shown size crashed every sequencer for good](shown_stop_kills_sequencers.md)
- [The FEE that a shrinking quote frees is called missing](shrunk_quote_hides_fees.md)
- [Trading stayed shut after a builder's long stall](shut_after_builder_stall.md)
- [A prover that hung during a job shut trading for 50 blocks](shut_after_prover_hang.md)
- [A prover that hangs twice in one job shuts trading for 50 blocks](shut_after_two_prover_hangs.md)
- [A standby placed a request's order again while the first exchange was down](silent_exchange_orders_twice.md)
- [A stop fires past a maker that is silent or far](silent_maker_fires_stop.md)
- [Restoring a site failed, or rewrote final blocks that an export still had](site_restore.md)
- [A market order with 0.5% slippage sold 25% lower](slippage_from_later_price.md)
- [A client's own slippage gets a market order refused](slippage_makes_unsignable_total.md)
- [Replicas whose disks were all slow elected nobody](slow_disks_elect_nobody.md)
- [A young backup went unnoticed while the gateway that could show it was away](slow_gateway_misses_backup.md)
- [With slow links on every ledger replica, receipts settle late](slow_ledger_links_stall.md)
- [Admission did not count the link to the ledger](slow_link_to_ledger.md)
- [A move that waits for a slow disk leaves a quote less than half of its `expires`](slow_move_shortens_quote.md)
- [Receipts went on after the builder had slowed](slowed_builder_makes_receipts_late.md)
- [Small blocks made receipts late](small_blocks.md)
- [A small cut of the fee blocks open offers](small_fee_cut_blocks_offers.md)
- [A small rise of the fee leaves offers open](small_fee_rise_keeps_offers.md)
- [A mandate for 0.01 ETH held 2.7 ETH](small_mandate_locks_funds.md)
- [A sold-out quote kept cancel on disconnect from starting](sold_quote_blocks_guard.md)
- [A setting that sold out was refused](sold_setting_called_refused.md)
- [A repeated `cluster add` made more replicas if its lines were in another order](sorted_hosts_add_twice.md)
- [Spare funds cannot be used while their order's exchange is down](spare_funds_at_silent_exchange.md)
- [A stop that had had its fills held its funds for ten seconds](spent_stop_locks_funds.md)
- [A member that was once paused ended a connected trader's orders](stale_guard_ends_orders.md)
- [A starting sequencer's old height ended resting orders](stale_height_ends_orders.md)
- [One stalled download may have left a prover with one slot](stall_shrinks_prover.md)
- [An order that is placed while the ledger stands still trades after its `expires_at`](stalled_ledger_misdates_expiry.md)
- [Two folders paid one transfer from different accounts](standby_transfers_twice.md)
- [Two folders paid one withdrawal twice](standby_withdraws_twice.md)
- [A cancel of all that only standbys heard is dropped](standbys_drop_held_cancel.md)
- [An order that a standby had placed and ended on another exchange was placed again](standbys_ended_order_placed_again.md)
- [A cancel of all misses the calls of a daemon that has yet to hear the log](started_daemon_passes_cancel.md)
- [A starved half of the provers counted at full speed](starved_half_counts_in_full.md)
- [One small call in each block stopped settlement](starved_pieces.md)
- [On starved cores, a wiped replica takes very long to get its snapshot](starved_transfer_crawls.md)
- [A wallet that had lost its state file paid a request again](state_file_lost.md)
- [`cluster status` blamed a missing key when a trader ran it](status_blames_missing_key.md)
- [The status said that trades were taken while the only gateway lacked its key](status_misses_keyless_gateway.md)
- [A sequencer's status left out its builder, and gave zeros for unknown counts](status_omits_inside_builder.md)
- [The public status dated the first trade of each batch](status_shows_trade_time.md)
- [A stock TLS client was locked out by the second rotation of the authority](stock_client_after_rotations.md)
- [A builder could spoil a batch for the next one in line](stolen_builder_spoils_batch.md)
- [A stolen mandate could pin its quote's price](stolen_mandate_pins_price.md)
- [A stolen prover with valid proofs could make receipts late](stolen_prover_holds_jobs.md)
- [A stop ends partly filled, with fees to spare](stop_runs_out_of_fees.md)
- [The simulator did not name a lost receipt if the cluster then stopped](stopped_run_is_not_judged.md)
- [A stranded builder posts a lost batch after all](stranded_builder_posts_again.md)
- [One trader used up the room for marks](stranger_fills_marks.md)
- [A client with no funds deposes an exchange's leader](stranger_moves_the_lead.md)
- [A stranger with no funds reads the depth of a book](stranger_reads_depth.md)
- [A stranger with no funds has others' replacements refused](stranger_refuses_replacements.md)
- [A stranger made a request id pay twice after a reorg](stranger_resends_dropped_payment.md)
- [A CCXT stream whose first read fails loses news](stream_start_loses_news.md)
- [A survivor's finished move was called unfinished](survivor_called_unmoved.md)
- [`quote` showed a price for a suspended mandate](suspended_mandate_called_open.md)
- [A suspended order outlived cancel on disconnect](suspended_order_escapes_guard.md)
- [A taken offer was called refused after a rise of the fee](taken_offer_refused_after_fee_rise.md)
- [An order that crossed was signed without fees, and a failing exchange then ended it](taker_signed_without_fees.md)
- [A taker passed an order that was being replaced](taker_skips_replaced_order.md)
- [A test's feed ended by itself](test_feed_ends_on_a_signal.md)
- [Tests went on before their set-up had taken effect](tests_outrun_their_faults.md)
- [A thread of a node could die alone](thread_dies_alone.md)
- [A read that timed out ended the Python feed silently](timed_read_ends_feed.md)
- [A timer fires early after an outage](timer_fires_early.md)
- [An order on its way outlived `/cancel-after`](timer_misses_order_on_its_way.md)
- [`/cancel-after` left the orders on a second exchange](timer_skips_second_exchange.md)
- [`/cancel-after` was done for a timer that had already fired](timer_spent_on_arrival.md)
- [One tiny bid ended every sale in its market](tiny_bid_blocks_sellers.md)
- [A token is checked too late, and only once](token_small_slips.md)
- [A power cut and a flipped bit silently dropped a lone replica's final blocks](torn_tail_hides_damage.md)
- [A bot that polls `fetch_my_trades` loses trades](trade_pages_skip_fills.md)
- [An exchange's leader kept the lead though only traders could not reach it](traders_cannot_reach_leader.md)
- [Paging trades by time lost most of them](trades_paging.md)
- [Trials made a starved cluster's receipts late](trials_starve_first_proof.md)
- [A triggered stop became the maker at a new leader](triggered_stop_becomes_maker.md)
- [A trim ended a quote for good in a halt or after a new tick](trim_ends_quote.md)
- [Each trim gave a quote its whole `fills` again](trim_exceeds_fills.md)
- [A quote that was being trimmed came back after a cancel](trim_undoes_cancel.md)
- [A forgotten `trust_disk` lost receipts when one disk failed](trust_disk_left_on.md)
- [After `trust_disk`, one old disk undid all that was confirmed since](trust_disk_old_disk_returns.md)
- [The repair of a lost majority was refused after every orderly restart](trust_disk_refused.md)
- [One flipped bit turned revocation off](trust_file_unchecked.md)
- [A `trust-disk` that had ended still ended all orders](trust_outlasts_restart.md)
- [A hung disk could hold every network thread](trust_read_in_poll.md)
- [A folder was told that someone else had paid, when its own phrase had](twin_payment_called_anothers.md)
- [A payment that the phrase had made was called refused](twin_payment_refused.md)
- [Two devices' equal transfers became one](twin_transfers.md)
- [Two members on backups, beside one that had hung, revived a cancelled order](two_backups_and_lagging_member.md)
- [Two daemons both called quotes on the same funds done](two_exchanges_one_phrase.md)
- [Two folders that run `fund` under one request id mint twice](two_funds_mint_twice.md)
- [Preparing two moves stopped a group, and preparing all of them began the chain again](two_moves_prepared.md)
- [Two devices replaced one order, and neither order was left](two_replaces_lose_order.md)
- [Two restores that boot at the same time share their floor](two_restores_share_floor.md)
- [A replacement that another folder had done was called refused](unasked_replace_called_refused.md)
- [A replica took its group for unbroken before it had the group's log](unbroken_before_catching_up.md)
- [History called an unpaid exit final](unclaimed_exit_final.md)
- [Waiting exits had no time](undated_rows.md)
- [A folder that gave an order up cancelled the one that another folder had placed](undecided_order_cancels_standbys.md)
- [A moved replica's old machine gave advice that did not work](undo_move_as_told.md)
- [A restore that undoes `rotate-key receipt` voids every later receipt](undone_key_voids_receipts.md)
- [The folder of an undone move revoked the replica that stayed](undone_move_revokes.md)
- [Sales that cannot fill hide the best bid, and fire a stop](unfillable_taker_fires_stop.md)
- [Sales that cannot fill send other sellers to a worse bid](unfillable_taker_hides_best_price.md)
- [The systemd unit did not wait for the clock](unit_starts_before_clock.md)
- [A settled withdrawal stayed unknown once the operator was gone](unknown_for_ever.md)
- ["Unlocking…" stayed for good](unlock_hangs_after_lost_connection.md)
- [What the wallet found while unlocking was never shown](unlocking_swallows_notices.md)
- [An unanswered withdrawal stays `unknown` after a rebuild](unmade_withdrawal_unknown.md)
- [An empty group could be founded again, as a member had not left its mark](unmarked_member_founds_again.md)
- [A ledger whose disks were all unmounted began the chain again](unmounted_ledger_founds_chain.md)
- [Sequencers whose disks were all unmounted started a new log](unmounted_sequencers_start_log.md)
- [A timer, and a cancel with no ledger, skipped an exchange that only the wallet remembered](unnamed_exchange_skipped.md)
- [A CCXT stream whose first connection fails loses what follows](unopened_stream_drops_trades.md)
- [An exchange closed a connection that had about 4,500 unread cancels](unread_cancels_close_stream.md)
- [An unreadable `browsers.pem` shut browsers out](unreadable_pem_shuts_browsers_out.md)
- [A quote moved before its call was saved, so the repeat sold again](unsaved_move_sells_twice.md)
- [A folder cannot name an order that it never saw open](unseen_order_unnamed.md)
- [Ledger replicas that were added and not started stopped wallets](unstarted_ledgers_stop_wallets.md)
- [A power cut just after a restore lost a receipt with all sequencers](unsynced_restore.md)
- [A node that could not write its keys' disk trusted removed nodes](unwritable_trust_keeps_removed_node.md)
- [`cluster up` hung on an old cluster with a maker](up_waits_for_maker.md)
- [Sequencers that an earlier release had rebuilt did not start after the upgrade](upgrade_after_rebuild.md)
- [Unreleased changes kept the data of beddc04 from opening](upgrade_from_beddc04.md)
- [`operator upgrade` goes ahead past a running node of 0.5.0](upgrade_passes_old_node.md)
- [After an upgrade, history listed deposits after what spent them](upgraded_history_order.md)
- [An order of 0.4.0 loses its fees](upgraded_order_loses_fees.md)
- [A withdrawal that 0.5.0 left unknown is still paid twice](upgraded_standby_withdraws_twice.md)
- [A pasted view key leaks to the shell](view_key_terminal.md)
- [A view key adopted strangers' accounts](viewer_adopts_strangers.md)
- [A view key gives some old rows a wrong time](viewer_misdates_old_rows.md)
- [A voided fill still uses up a token's volume](voided_fill_keeps_volume.md)
- [A command that waited for a stalled daemon placed its order after a cancel of all](waiting_command_outlives_cancel.md)
- [A cancel of all misses a call that waits behind its daemon's own cancel](waiting_setting_outlives_cancel.md)
- [A waiting withdrawal kept all of a wallet's funds from other commands](waiting_withdrawal_holds_all.md)
- [A waking daemon placed an order after its feed had closed](waking_daemon_passes_closed_feed.md)
- [Wallets that beddc04 saved did not open](wallet_layout_without_version.md)
- [Four small wrong answers of wallet commands](wallet_reports_what_it_did.md)
- [Three small faults of wallet commands](wallet_says_too_much_or_little.md)
- [The schedule that kills wallets starved its own provers](wallet_schedule_starves_provers.md)
- [The test of a watched ledger hung unless the first replica led](watched_ledger_hangs.md)
- [A daemon with a view key said that there were no quotes](watching_daemon_lists_no_quotes.md)
- [A whole cluster that returned to its first disks traded a cancelled order](whole_cluster_returns_revives_order.md)
- [A founder whose whole folder went back led the group that it once was](whole_folder_goes_back.md)
- [A sequencer that was sized by the manual could not recover](wiped_sequencer_has_no_room.md)
- [`--without` let a move cost a group its majority](without_stops_healthy_member.md)
- [A daemon that wakes from a pause fires its timer early](woken_daemon_dates_calls_early.md)
- [A daemon that had been frozen said `up_to_date` before it had caught up](woken_daemon_says_up_to_date.md)
- [A daemon that woke showed an old price](woken_daemon_shows_old_price.md)
- [A woken leader vouches for a stop that it slept through](woken_leader_vouches_for_stop.md)
- [A replica that hung through a `trust-disk` kept its state under the new log](woken_ledger_forks_chain.md)
- [A prover escaped its bar by taking a new name](wrong_proof_under_new_name.md)
- [Sequencers on a young backup took trades though they had lost receipts](young_backup_lacks_receipt.md)
- [An offer that named the zero nullifier was taken, and then called someone else's](zero_offer.md)
- [A zeroed page in the archive panics every command](zeroed_page_panics_wallet.md)
