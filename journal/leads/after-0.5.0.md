# What became of the faults and leads of 0.5.0

Models read the whole journal at commit 9ce30b5d for faults that it admitted and the known issues lacked, and tested that release on real processes. This table has each such fault, and each lead that a tester had no time for.
The testers' reproduced finds are not here, as each has its file in [bugs](../bugs/README.md).

*Fixed* means that the fault is gone, and the evidence names the fix or its test. *Open* means that a row of the [known issues](../../docs/known-issues.md) has it, or what is left of it, and the quotation is that row's start.
*Limit* means that the manual lists it among [what no design can promise](../../docs/limits.md).
*Refuted* means that a run or an argument showed it not to be there, and the evidence says which. *Not shown* means that it was tried and did not appear, which does not rule it out.
Everything else is *untried*, even if a nearby fix may have removed it. The states include the fixes after release 0.6.0.
Of 162 entries, 51 are fixed, 27 open, 5 limits, 11 refuted, 6 not shown and 62 untried.

A source that starts with B was admitted in a bug's file, and one with J elsewhere in the journal. The others name the part that was being tested.

| Source | Fault or lead | State | Evidence |
|---|---|---|---|
| B1 | A refused resend settles after a young backup is restored | Open | [Fixed](../eras.md#actions) from format level 3. Run: `unnoticed_restore_revives_nothing.py`. "The cluster is still at format level 2, and the sequencers" |
| B2 | A gateway hides a withdrawal, and another folder pays it again | Fixed | [standby_withdraws_twice](../bugs/standby_withdraws_twice.md) |
| B3 | A refusal binds only its own folder | Open | [Fixed](../bugs/refused_withdrawal_paid_by_standby.md), and now [only `done` uses up an id](../failed-payments.md). Some earlier refusals are left: "Release 0.6.0 refused" |
| B4 | The last founder never led after newcomers replaced the others | Untried | Its trigger is [refused](../bugs/add_removes_unlisted_members.md), and the cause was not traced |
| B5 | Only the gateway that saw lost final blocks stops | Fixed | [one_gateway_proves_lost_blocks](../bugs/one_gateway_proves_lost_blocks.md), [exchange_proves_lost_blocks](../bugs/exchange_proves_lost_blocks.md) |
| B6 | A refused transfer is paid after a restore | Open | Fixed by [a floor under nonces](../nonce-floor.md), from the seventh rules on |
| B7 | A restore loses a cancel, and the order trades | Open | [Only its owner resumes an order](../eras.md#orders). Run: `unnoticed_restore_revives_nothing.py`. An owner who resumes what another device cancelled is a [limit](../../docs/limits.md#rollbacks-that-go-unnoticed). "A majority of the sequencers is stopped" |
| B8 | A new receipt key hides a young backup for a moment | Limit | By reading, it no longer touches [cancels or refusals](../eras.md). A receipt that is given just before a gateway's evidence is judged falls under the [limit](../../docs/limits.md#rollbacks-that-go-unnoticed) on unnoticed rollbacks |
| B9 | A receipt that only a follower gave is not spread | Refuted | By reading. The follower notes it in its memo, which spreads, and the gateway that asked [remembers it](../bugs/looked_up_receipt_forgotten.md) |
| B10 | A builder posts a lost batch after a quick restore | Open | [Fixed](../bugs/quick_restore_breaks_receipt.md) if the restore is noticed. "The sequencers go back to a backup that does not know a builder" |
| B11 | A chain without the fourth rules makes no fence | Fixed | Such a chain [takes no trades](../one-mode.md). `an_old_backup_from_before_the_upgrade_is_fenced` covers its upgrade |
| B12 | A flood of deposits freezes the chain | Untried | |
| B13 | One trader fills the order table | Open | [Fixed](../bugs/one_trader_fills_table.md) for one key. "A client with many keys" |
| B14 | A flickering bid holds back stops | Fixed | [flickering_bid_holds_stops](../bugs/flickering_bid_holds_stops.md) |
| B15 | A slow requote fires a stop | Fixed | [The quote stays on the book](../quote-stays-on-book.md). Run: `far_maker_fires_stop.py`. A silent maker is a [limit](../../docs/limits.md#markets) |
| B16 | A stranger moves an exchange's lead | Open | [stranger_moves_the_lead](../bugs/stranger_moves_the_lead.md). "A client with no funds connects only" |
| B17 | A gateway hides actions that are not final | Fixed | Under the seventh rules, the sequencers [sign each look-up](../eras.md#look-ups). `a_gateway_cannot_hide_a_spend_that_is_not_final` |
| B18 | The ledger forgets dropped payments past 16 MiB | Fixed | [forgotten_payment_called_refused](../bugs/forgotten_payment_called_refused.md) |
| B19 | A damaged data key of an earlier release has no checksum | Refuted | By reading, nothing is lost in silence. A sequencer with a damaged key cannot open its log, and a backup compares the directory's key with the sequencers' |
| B20 | A lone sequencer's batch file is damaged | Fixed | [lone_sequencer_mends_batch](../bugs/lone_sequencer_mends_batch.md) |
| B21 | A panic on a Rayon thread dies alone | Untried | |
| B22 | A waiting call passes a sweep that a restore lost | Fixed | From format level 3, the table [declines what was asked for before its era](../eras.md#orders). A second model found that a quote's waiting setting still passed, and fixed that |
| B23 | Seeds 8286 and 4259 opened an id twice | Fixed | The sequencers [sign each look-up](../eras.md#look-ups), so no gateway can hide the first order's fill |
| B24 | A new pool of provers is believed | Fixed | [untimed-capacity](../untimed-capacity.md), run only in the settlement model. A pool that is over five times slower than it claims is a [limit](../../docs/limits.md#receipts) |
| B25 | A builder's link has not been timed | Fixed | [untimed-capacity](../untimed-capacity.md), run only in the settlement model. A link that carries under 0.6 MB a block is a [limit](../../docs/limits.md#receipts) |
| B26 | A stolen prover fakes its pace | Open | "A prover is stolen" |
| B27 | Slow links keep deposing the leader | Open | "A slow link is overloaded" |
| B28 | A starved leader loses its lead needlessly | Untried | |
| B29 | A cold start halves the fills | Open | "A cluster starts cold" |
| B30 | A node with a failing disk keeps trusting removed nodes | Fixed | [unwritable_trust_keeps_removed_node](../bugs/unwritable_trust_keeps_removed_node.md), [trust_read_in_poll](../bugs/trust_read_in_poll.md) |
| B31 | An old prover's configuration learns of no revocation | Fixed | The fixtures [showed it](../one-mode.md#a-wrong-guess) for provers of 0.3.0 and beddc04 too |
| B32 | An older signed backup is put back | Untried | The manual says to check its time |
| B33 | Another device's bot makes an exit public | Fixed | [exit_forced_by_other_device](../bugs/exit_forced_by_other_device.md), [exit_forced_by_short_pause](../bugs/exit_forced_by_short_pause.md) |
| B34 | A gateway fills an offer that has ended | Limit | It can do so until the offer's last block, which is a [limit](../../docs/limits.md#a-dishonest-operator) |
| B35 | The rerun of `cancel --all` omits ended orders | Not shown | Run with a crash at each step, but only on the new code for sweeps: `the_rerun_of_a_sweep_lists_the_orders_that_the_first_run_ended` |
| B36 | A refused feed ends orders if the daemon then dies | Refuted | Run: `refused_feed_changes_nothing.py` |
| B37 | An order is reported as resting, and ends as `would_take` | Fixed | Run: `an_order_that_crosses_as_its_exchange_is_lost_is_not_called_open_and_then_ended`. An order that rests without fees and later comes to cross still ends so, as the manual says |
| B38 | A withdrawal's id collides, or 64 parts pass for a larger payment | Fixed | The collision was real. Run: `two_request_ids_with_one_tag_are_both_paid`. While the operator is down, the 40-bit tag still decides alone. By reading, only payments of 0.5.0 reach the case of 64 parts, and the outcome lists what is missing |
| B39 | A refused resend bars another action | Untried | |
| B40 | Two folders pay one invoice, and one is refused | Fixed | [twin_payment_refused](../bugs/twin_payment_refused.md) |
| B41 | Python calls a repeat that cannot connect `Unavailable` | Fixed | A call with the caller's own id now raises `OutcomeUnknown`, which `test_doubts.py` checks |
| B42 | Four outcomes that stay `unknown` | Untried | |
| B43 | Damage in the archive waits or stays | Untried | |
| B44 | A backup undoes a rebuild by beddc04 during the upgrade | Untried | It needs that build. Such a chain now takes no trades until `veil operator upgrade` |
| B45 | Receipts go on for 11 s after a builder's disk hangs | Untried | |
| B46 | Four small leaks | Untried | Only the reused pad is [partly fixed](../bugs/refilled_step_shows_amounts.md) |
| B47 | A view key and one note's key give every key | Untried | The manual warns of it |
| B48 | Unexplained stalls and seeds | Untried | |
| B49 | Five bugs that were closed on an inferred cause | Untried | |
| J1 | A flipped bit in the wallet's archive hides a fill | Fixed | [flipped_key_hides_fill](../bugs/flipped_key_hides_fill.md) |
| J2 | A cold start halves the fills | Open | "A cluster starts cold" |
| J3 | Half of the receipts were slow at 5,000 a second | Untried | |
| J4 | A returning gateway replaces its lost receipt | Refuted | By reading. The sequencer takes the shown receipt before it opens the stream, and keeps the dispute afterwards |
| J5 | A rebuild's fence races the leader's entry | Fixed | From format level 3. Run: `a_leaders_entry_does_not_undo_the_fence_of_a_rebuild_that_it_has_raced` |
| J6 | A gateway's receipt above the ledger's head is ignored | Refuted | By reading. Such a receipt counts as a rollback of the ledger |
| J7 | Hung reads of the desk's archive delay a cancel | Untried | |
| J8 | A moved folder leaves its quotes | Fixed | [moved_folder_leaves_quotes](../bugs/moved_folder_leaves_quotes.md) |
| J9 | A stolen replica redirects nodes | Open | "A replica is stolen" |
| J10 | A gateway learns when any note is spent | Open | "A gateway is dishonest" |
| J11 | A stolen builder shows spent funds | Limit | A thief of the receipt key can do so for up to 100 blocks, which is a [limit](../../docs/limits.md#a-dishonest-operator) |
| J12 | A busy daemon's memory grows | Open | "A daemon places thousands" |
| J13 | A guarded quote was `open` after its exchange was lost | Refuted | Run on 0.6.0. The quote was `unknown` at the first reading after a kill, and 1.9 s after a hang, while its guard lasts 4 s |
| J14 | A wiped ledger replica did not answer for 30 s | Open | [starved_transfer_crawls](../bugs/starved_transfer_crawls.md). "A replica needs a snapshot" |
| J15 | A paused gateway exited with no log line | Untried | |
| J16 | A power cut after `cp -a` damages all sequencers | Fixed | [unsynced_restore](../bugs/unsynced_restore.md) |
| J17 | Other work on the provers' cores makes receipts late | Limit | [Fixed](../bugs/shared_cores_make_receipts_late.md) for steady work. A sudden loss of over half the speed is a [limit](../../docs/limits.md#receipts) |
| J18 | A restored folder listed half its fills as `final` | Untried | In [such runs](../release-0.5.0.md), the other fills were `late` behind a starved prover, and the script passed once it had cores |
| J19 | An order's proceeds are `available` and cannot be used | Open | [Fixed](../bugs/odd_rest_locks_proceeds.md) for a new lot. "An order's exchange is down" |
| J20 | A lost setting is `done` after a crash | Fixed | [lost_setting_called_done](../bugs/lost_setting_called_done.md) |
| J21 | Orders are not corrected after a lying replica | Untried | |
| J22 | A trader with many orders hogs the matcher | Untried | |
| J23 | Strangers' timers fill the room for marks | Open | Partly fixed: [stranger_fills_marks](../bugs/stranger_fills_marks.md), [new_keys_fill_the_marks](../bugs/new_keys_fill_the_marks.md). "Strangers flood the sequencers" |
| J24 | A stranger moves an exchange's lead | Open | [stranger_moves_the_lead](../bugs/stranger_moves_the_lead.md). "A client with no funds connects only" |
| J25 | A member asks for images without limit | Untried | |
| J26 | The core thread waits for disk reads | Untried | |
| J27 | A following backup falls behind on an old chain | Untried | |
| J28 | Resizing was only argued to lose no commit | Not shown | Seeds 802 and 803 of the harness passed once each. Sixteen seeds of the simulator with a resize, a power cut of all and a flipped bit lost nothing, at 30 trades a second. No resize was run at peak load |
| J29 | The rejoin of five rests on a timer | Fixed | Sixteen seeds with five sequencers did not show it. By reading, the timer failed if a candidate's clocks stood still. A candidate now [confirms its votes](../confirmed-votes.md) |
| J30 | Damage passes for a torn write | Open | [Fixed](../bugs/torn_tail_hides_damage.md), and from format level 3 [for a torn mark too](../one-sync.md). "The cluster is still at format level 2. A power cut" |
| J31 | Another folder's repeat of a sweep ends later orders | Fixed | [The log remembers its id](../bugs/repeated_cancel_all_sweeps_again.md), even if it [comes late](../late-sweeps.md) |
| J32 | Two folders share a salt | Limit | It takes a dishonest operator and different orders under one request id, and is listed as a [limit](../../docs/limits.md#a-dishonest-operator) |
| J33 | A step that is filled again reuses its pad | Open | Partly [fixed](../bugs/refilled_step_shows_amounts.md). "A restore loses a posted fill" |
| J34 | The order path has had no privacy review | Untried | |
| J35 | A flood of closures holds up receipts | Untried | |
| J36 | A wallet's read held the folder's lock, and its fixes have no test | Untried | |
| J37 | A member that never started makes its group wait | Untried | |
| J38 | A replica that knows only former addresses waits | Untried | |
| J39 | A rebuild waits for a receipt's height | Untried | |
| J40 | The wait for finality grows at 50,000 a second | Untried | |
| J41 | Trades were refused on a starved machine | Untried | |
| J42 | A new pool of provers is not trusted | Untried | A [related case](../bugs/first_proof_shrinks_pool.md) is fixed |
| J43 | Clients stay with a slow gateway | Untried | |
| J44 | An overloaded or lagging gateway names the wrong cause | Untried | |
| J45 | The leader's lease lapses on slow links | Open | "A slow link is overloaded" |
| J46 | A cycle of references kept a lock file open | Untried | |
| J47 | A waking daemon shows a cancelled price | Refuted | Run on 0.6.0. After eleven pauses of up to 5 s, with the read already waiting, the daemon never showed that price |
| J48 | A new request is taken for an old order | Not shown | Only its title is left. By reading, it takes a command with no id that repeats an interrupted one, as the manual promises, or an id that is reused after the log has lost it |
| J49 | A rerun omits a killed command's moves | Open | Run and fixed for orders in the order simulator, and for payments in `rerun_omits_desks_moves.py`. What is left is "A wallet splits notes for many orders" and "A wallet is killed between sending a move" |
| J50 | `expires` is ignored beside `ioc` | Fixed | [daemon_small_slips](../bugs/daemon_small_slips.md) |
| J51 | Times, ticks and lots are the exchange's word | Untried | |
| J52 | Three messages give poor advice | Untried | |
| J53 | A limited token spends FEE and stops the timer | Untried | The manual says so |
| J54 | The ledger's rate limit is too high | Open | "Strangers flood the ledger" |
| J55 | Each new receipt key refills a thief's share | Untried | |
| J56 | Signing was traced for constant time only with AVX-512 | Untried | |
| J57 | A salt posts its variant byte | Untried | |
| J58 | A closure shows all legs of its line | Untried | |
| Clients | A large immediate sale timed out after 2,422 moves | Untried | |
| Clients | `quote` shows a suspended mandate as standing | Fixed | [suspended_mandate_called_open](../bugs/suspended_mandate_called_open.md) |
| Clients | `quote` restores no price after a halt | Untried | |
| Clients | A replacement that races the last fill is `invalid_order` | Fixed | Run in the order simulator's `races.rs`, with nothing left and with dust left |
| Clients | A refused feed lifts the fence while it waits | Fixed | It was [mended by reading](../bugs/feed_end_shuts_out_page.md). Run: `refused_feed_changes_nothing.py` |
| Clients | `watch_orders` loses over 1,024 updates in a gap | Open | It now [says so](../complete-streams.md). Run: `watch_orders_long_gap.py`. "Over 1,024 orders and quotes end" |
| Clients | A daemon may run out of threads | Untried | |
| Core | A leader of four that cannot hear was replaced after 1.03 s | Untried | |
| Core | A wallet takes a reused seat for a move | Refuted | By reading, it gives no wrong answer. A wallet moves a route only when the old address is out of reach, and the seat's new holder is a true member |
| Core | A lone voter with no disk founds a chain beside newcomers | Fixed | It was real with a folder from before the growth. Run: `a_founder_that_is_set_up_afresh_from_its_first_settings_founds_no_second_group`. A founder that no later member reaches within 2 s is a [limit](../../docs/limits.md#rollbacks-that-go-unnoticed) |
| Core | Trading paused for 85 s on overloaded cores | Untried | |
| Core | A member that traders cannot reach takes the lead back | Untried | |
| Core | Resizing at 18,000 actions a second | Untried | |
| Operator | `backup --check` stops at an I/O error or a 403 | Fixed | [check_stops_at_unreadable_piece](../bugs/check_stops_at_unreadable_piece.md) |
| Operator | A backup deletes files whose names start like its own | Fixed | [backup_deletes_lookalikes](../bugs/backup_deletes_lookalikes.md) |
| Operator | A sorted or extended hosts file adds replicas twice | Fixed | [sorted_hosts_add_twice](../bugs/sorted_hosts_add_twice.md) |
| Operator | Two backups share one loan of a snapshot | Fixed | `a_slow_backup_keeps_its_snapshot_while_another_takes_later_ones` |
| Operator | A backup fails if the follower that it reads restarts | Untried | It now [turns to another](../bugs/damaged_follower_stops_backups.md) when one fails |
| Operator | A traded quote of 0.4.0 was not listed after the upgrade | Refuted | By reading, that is as designed. Those quotes were no orders, and their fills are in `/fills` and `history` |
| Operator | A restore leaves given-up parts in cold storage | Fixed | [They stay until deleted](../cold-parts-of-other-histories.md), but block nothing |
| Operator | `cluster restart` does not wait for a new index | Fixed | [restart_outruns_index](../bugs/restart_outruns_index.md) |
| Field | CCXT refuses or ignores some values of `slippage` | Fixed | Zero as a string was still refused. Run: `test_any_fraction_is_a_slippage`. A limit order ignores the parameter, as its price bounds it |
| Field | `mandate --out` overwrites an open mandate's file | Untried | |
| Guards | A leader's entry could undo a rebuild's fence | Fixed | As J5 |
| Guards | A stranded builder wins after a reorganization | Fixed | [stranded_builder_posts_again](../bugs/stranded_builder_posts_again.md#after-a-reorganization) |
| Guards | With the marks full, a cancel of one market leaves orders open | Fixed | [stranger_fills_marks](../bugs/stranger_fills_marks.md) |
| Load | Another folder's repeat of a stop was refused as `self_trade` | Not shown | Run in the order simulator's `races.rs`, at once and 200 s later |
| Orders | Orders were `open` around a failover, and then ended | Fixed | As B37 |
| Orders | A replacement was `done` and already cancelled | Not shown | Run in `races.rs`, against a cancel of the old order at each step. After a cancel of all it is the right answer |
| Orders | A triggered stop keeps the place of its opening | Fixed | [Fixed](../bugs/triggered_stop_becomes_maker.md) from format level 2. Rows from before the sixth rules [end at level 3](../one-mode.md#what-was-signed-without-a-pin) |
| Orders | Barred ids fill the room for marks | Fixed | [stranger_fills_marks](../bugs/stranger_fills_marks.md) |
| Orders | A jump of the log's clock ends guards and quotes early | Fixed | [steady-clock](../steady-clock.md). Run: `clock_step_empties_book.py` |
| Settlement | A freeze refuses an exit's calls at one a block | Untried | |
| Settlement | Small blocks fill at half the rate that admission assumes | Untried | |
| Settlement | Batches were late under a flood of exits | Untried | |
| Settlement | A large fall of the fee makes invoices unpayable | Untried | |
| Settlement | The auditor gives advice that is meant for a node | Untried | |
| Soundness | Other kinds of move may drain a note | Untried | The [sixth rules](../bugs/payment_drains_note.md) should cover them |
| Soundness | A mandate that was opened again did not trade | Untried | Its [reopening](../bugs/mandate_placed_again.md) is fixed |
| Soundness | A payee can learn who paid from a note that it has seen | Untried | |
| Soundness | A mandate's fills show its line's earlier steps | Untried | |
| Soundness | A thief of the receipt key drains a payment with a false fill | Untried | The [sixth rules](../bugs/payment_drains_note.md) should cover it |
| Wallet | A second device's `available` is one fill too low | Not shown | Run for orders in `races.rs`. By reading, it is so for the proceeds of another device's quote, which only that device can free |
| Wallet | `balance` lists invoices as open after a freeze | Fixed | [frozen_chain_lists_invoices](../bugs/frozen_chain_lists_invoices.md) |
| Wallet | One fill in 65,536 loses its exact time | Untried | |
| Wallet | Two folders pay one invoice with moves | Fixed | [twin_payment_refused](../bugs/twin_payment_refused.md) |
| Operator | The fence does not settle after a restore without the receipt key | Fixed | [lost_receipt_key_stops_restore](../bugs/lost_receipt_key_stops_restore.md). Under the seventh rules, [a later key endorses](../nonce-floor.md#a-later-receipt-key-endorses) the backup's unsettled trades |
| Operator | A damaged manifest of a kept backup might let its pieces be deleted | Refuted | `a_kept_backup_whose_manifest_is_damaged_keeps_all_that_it_may_name` |
| Wallet | Another folder pays a refused `pay` or `accept` | Open | [Fixed](../bugs/refused_pay_paid_by_standby.md), and such a payment is now [`failed`](../failed-payments.md). "Release 0.6.0 refused" |
| Wallet | `cancel --hard` stays `unknown` after a freeze | Fixed | [frozen_hard_cancel_unknown](../bugs/frozen_hard_cancel_unknown.md) |
| Clients | A watching daemon lists no quotes | Fixed | [watching_daemon_lists_no_quotes](../bugs/watching_daemon_lists_no_quotes.md) |
| Orders | One trader fills the room for ended rows | Fixed | [one_note_fills_ended_rows](../bugs/one_note_fills_ended_rows.md) |
| Settlement | A starved half of the provers counts in full | Fixed | [starved_half_counts_in_full](../bugs/starved_half_counts_in_full.md) |
| Core | A ledger stays marked as an old copy | Fixed | [ledger_stays_marked_as_old](../bugs/ledger_stays_marked_as_old.md) |
| Soundness | The new mask of a fill is unsound or leaks | Refuted | [A review](../pad-review.md), by reading only |
