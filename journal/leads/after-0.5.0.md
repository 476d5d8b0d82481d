# What became of the faults and leads of 0.5.0

Models read the whole journal at commit 9ce30b5d for faults that it admitted and the known issues lacked, and tested that release on real processes. This table has each such fault, and each lead that a tester had no time for.
The testers' reproduced finds are not here, as each has its file in [bugs](../bugs/README.md).

*Fixed* means that a bug's file records a fix and its test. *Open* means that a row of the [known issues](../../docs/known-issues.md) has it, or what is left of it, and the quotation is that row's start.
*Refuted* means that a run or an argument showed it not to be there. Everything else is *untried*, even if a nearby fix may have removed it.
Of 162 entries, 29 are fixed, 34 open, 2 refuted and 97 untried.

A source that starts with B was admitted in a bug's file, and one with J elsewhere in the journal. The others name the part that was being tested.

| Source | Fault or lead | State | Evidence |
|---|---|---|---|
| B1 | A refused resend settles after a young backup is restored | Open | Partly fixed: [refusal_lost_with_young_backup](../bugs/refusal_lost_with_young_backup.md), [cancel_lost_as_all_reboot](../bugs/cancel_lost_as_all_reboot.md). "Such a restore loses only a cancel or a refusal" |
| B2 | A gateway hides a withdrawal, and another folder pays it again | Fixed | [standby_withdraws_twice](../bugs/standby_withdraws_twice.md) |
| B3 | A refusal binds only its own folder | Fixed | [refused_withdrawal_paid_by_standby](../bugs/refused_withdrawal_paid_by_standby.md). A refusal by 0.5.0 is still listed |
| B4 | The last founder never led after newcomers replaced the others | Untried | Its trigger is [refused](../bugs/add_removes_unlisted_members.md), and the cause was not traced |
| B5 | Only the gateway that saw lost final blocks stops | Fixed | [one_gateway_proves_lost_blocks](../bugs/one_gateway_proves_lost_blocks.md), [exchange_proves_lost_blocks](../bugs/exchange_proves_lost_blocks.md) |
| B6 | A refused transfer is paid after a restore | Open | [Fixed](../bugs/refused_transfer_paid_after_restore.md) up to the export. "A ledger transaction was refused after" |
| B7 | A restore loses a cancel, and the order trades | Open | Partly fixed: [resume_ignores_memos](../bugs/resume_ignores_memos.md), [cancel_lost_as_all_reboot](../bugs/cancel_lost_as_all_reboot.md). "Such a restore loses only a cancel or a refusal" |
| B8 | A new receipt key hides a young backup for a moment | Untried | |
| B9 | A receipt that only a follower gave is not spread | Untried | The gateway that asked [now remembers it](../bugs/looked_up_receipt_forgotten.md) |
| B10 | A builder posts a lost batch after a quick restore | Open | [Fixed](../bugs/quick_restore_breaks_receipt.md) if the restore is noticed. "The sequencers go back to a backup and no node notices" |
| B11 | A chain without the fourth rules makes no fence | Untried | |
| B12 | A flood of deposits freezes the chain | Untried | |
| B13 | One trader fills the order table | Open | [Fixed](../bugs/one_trader_fills_table.md) for one key. "A client with many keys" |
| B14 | A flickering bid holds back stops | Fixed | [flickering_bid_holds_stops](../bugs/flickering_bid_holds_stops.md) |
| B15 | A slow requote fires a stop | Open | Partly [fixed](../bugs/raised_bid_fires_stop.md). "A maker needs over 200 ms" |
| B16 | A stranger moves an exchange's lead | Open | [stranger_moves_the_lead](../bugs/stranger_moves_the_lead.md) |
| B17 | A gateway hides actions that are not final | Open | "A gateway is dishonest" |
| B18 | The ledger forgets dropped payments past 16 MiB | Untried | A [related fix](../bugs/delayed_transfer_pays_twice.md) may cover it |
| B19 | A damaged data key of an earlier release has no checksum | Untried | |
| B20 | A lone sequencer's batch file is damaged | Fixed | [lone_sequencer_mends_batch](../bugs/lone_sequencer_mends_batch.md) |
| B21 | A panic on a Rayon thread dies alone | Untried | |
| B22 | A waiting call passes a sweep that a restore lost | Open | "Such a restore loses only a cancel or a refusal" |
| B23 | Seeds 8286 and 4259 opened an id twice | Open | "The sequencers go back to a backup unnoticed" |
| B24 | A new pool of provers is believed | Open | "A burst meets provers" |
| B25 | A builder's link has not been timed | Open | "A burst meets provers" |
| B26 | A stolen prover fakes its pace | Open | "A prover is stolen" |
| B27 | Slow links keep deposing the leader | Open | "A slow link is overloaded" |
| B28 | A starved leader loses its lead needlessly | Untried | |
| B29 | A cold start halves the fills | Open | "A cluster starts cold" |
| B30 | A node with a failing disk keeps trusting removed nodes | Fixed | [unwritable_trust_keeps_removed_node](../bugs/unwritable_trust_keeps_removed_node.md), [trust_read_in_poll](../bugs/trust_read_in_poll.md) |
| B31 | An old prover's configuration learns of no revocation | Untried | |
| B32 | An older signed backup is put back | Untried | The manual says to check its time |
| B33 | Another device's bot makes an exit public | Fixed | [exit_forced_by_other_device](../bugs/exit_forced_by_other_device.md), [exit_forced_by_short_pause](../bugs/exit_forced_by_short_pause.md) |
| B34 | A gateway fills an offer that has ended | Open | "The operator is dishonest" |
| B35 | The rerun of `cancel --all` omits ended orders | Untried | |
| B36 | A refused feed ends orders if the daemon then dies | Untried | |
| B37 | An order is reported as resting, and ends as `would_take` | Untried | A [related case](../bugs/open_order_dies_in_line.md) is fixed |
| B38 | A withdrawal's id collides, or 64 parts pass for a larger payment | Untried | |
| B39 | A refused resend bars another action | Untried | |
| B40 | Two folders pay one invoice, and one is refused | Fixed | [twin_payment_refused](../bugs/twin_payment_refused.md) |
| B41 | Python calls a repeat that cannot connect `Unavailable` | Open | [Fixed](../bugs/ccxt_small_mismatches.md) until the program restarts. "A Python call times out" |
| B42 | Four outcomes that stay `unknown` | Untried | |
| B43 | Damage in the archive waits or stays | Untried | |
| B44 | A backup undoes a rebuild by beddc04 during the upgrade | Untried | |
| B45 | Receipts go on for 11 s after a builder's disk hangs | Untried | |
| B46 | Four small leaks | Untried | Only the reused pad is [partly fixed](../bugs/refilled_step_shows_amounts.md) |
| B47 | A view key and one note's key give every key | Untried | The manual warns of it |
| B48 | Unexplained stalls and seeds | Untried | |
| B49 | Five bugs that were closed on an inferred cause | Untried | |
| J1 | A flipped bit in the wallet's archive hides a fill | Fixed | [flipped_key_hides_fill](../bugs/flipped_key_hides_fill.md) |
| J2 | A cold start halves the fills | Open | "A cluster starts cold" |
| J3 | Half of the receipts were slow at 5,000 a second | Untried | |
| J4 | A returning gateway replaces its lost receipt | Untried | |
| J5 | A rebuild's fence races the leader's entry | Untried | |
| J6 | A gateway's receipt above the ledger's head is ignored | Untried | |
| J7 | Hung reads of the desk's archive delay a cancel | Untried | |
| J8 | A moved folder leaves its quotes | Fixed | [moved_folder_leaves_quotes](../bugs/moved_folder_leaves_quotes.md) |
| J9 | A stolen replica redirects nodes | Open | "A replica is stolen" |
| J10 | A gateway learns when any note is spent | Open | "A gateway is dishonest" |
| J11 | A stolen builder shows spent funds | Open | "Someone has stolen the receipt key" |
| J12 | A busy daemon's memory grows | Open | "A daemon places thousands" |
| J13 | A guarded quote was `open` after its exchange was lost | Untried | |
| J14 | A wiped ledger replica did not answer for 30 s | Open | [starved_transfer_crawls](../bugs/starved_transfer_crawls.md). "A replica needs a snapshot" |
| J15 | A paused gateway exited with no log line | Untried | |
| J16 | A power cut after `cp -a` damages all sequencers | Fixed | [unsynced_restore](../bugs/unsynced_restore.md) |
| J17 | Other work on the provers' cores makes receipts late | Open | [Fixed](../bugs/shared_cores_make_receipts_late.md) for steady work. "A burst meets provers" |
| J18 | A restored folder listed half its fills as `final` | Untried | |
| J19 | An order's proceeds are `available` and cannot be used | Open | [Fixed](../bugs/odd_rest_locks_proceeds.md) for a new lot. "An order's exchange is down" |
| J20 | A lost setting is `done` after a crash | Fixed | [lost_setting_called_done](../bugs/lost_setting_called_done.md) |
| J21 | Orders are not corrected after a lying replica | Untried | |
| J22 | A trader with many orders hogs the matcher | Untried | |
| J23 | Strangers' timers fill the room for marks | Open | Partly fixed: [stranger_fills_marks](../bugs/stranger_fills_marks.md), [new_keys_fill_the_marks](../bugs/new_keys_fill_the_marks.md). "Strangers flood the sequencers" |
| J24 | A stranger moves an exchange's lead | Open | [stranger_moves_the_lead](../bugs/stranger_moves_the_lead.md) |
| J25 | A member asks for images without limit | Untried | |
| J26 | The core thread waits for disk reads | Untried | |
| J27 | A following backup falls behind on an old chain | Untried | |
| J28 | Resizing was only argued to lose no commit | Untried | Seeds 802 and 803 of the harness have now passed once each. No resize was run at peak load |
| J29 | The rejoin of five rests on a timer | Untried | |
| J30 | Damage passes for a torn write | Fixed | [torn_tail_hides_damage](../bugs/torn_tail_hides_damage.md) |
| J31 | Another folder's repeat of a sweep ends later orders | Open | "A cancel of all takes effect" |
| J32 | Two folders share a salt | Open | "Two folders sign different orders" |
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
| J47 | A waking daemon shows a cancelled price | Untried | |
| J48 | A new request is taken for an old order | Untried | |
| J49 | A rerun omits a killed command's moves | Untried | |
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
| Clients | A replacement that races the last fill is `invalid_order` | Untried | |
| Clients | A refused feed lifts the fence while it waits | Untried | It was [mended by reading](../bugs/feed_end_shuts_out_page.md), and has no test |
| Clients | `watch_orders` loses over 1,024 updates in a gap | Untried | |
| Clients | A daemon may run out of threads | Untried | |
| Core | A leader of four that cannot hear was replaced after 1.03 s | Untried | |
| Core | A wallet takes a reused seat for a move | Untried | A [related case](../bugs/reused_ledger_host_stops_wallets.md) is fixed |
| Core | A lone voter with no disk founds a chain beside newcomers | Untried | Related cases are fixed: [unmounted_ledger_founds_chain](../bugs/unmounted_ledger_founds_chain.md), [move_during_growth_founds_chain](../bugs/move_during_growth_founds_chain.md) |
| Core | Trading paused for 85 s on overloaded cores | Untried | |
| Core | A member that traders cannot reach takes the lead back | Untried | |
| Core | Resizing at 18,000 actions a second | Untried | |
| Operator | `backup --check` stops at an I/O error or a 403 | Fixed | [check_stops_at_unreadable_piece](../bugs/check_stops_at_unreadable_piece.md) |
| Operator | A backup deletes files whose names start like its own | Fixed | [backup_deletes_lookalikes](../bugs/backup_deletes_lookalikes.md) |
| Operator | A sorted or extended hosts file adds replicas twice | Fixed | [sorted_hosts_add_twice](../bugs/sorted_hosts_add_twice.md) |
| Operator | Two backups share one loan of a snapshot | Untried | |
| Operator | A backup fails if the follower that it reads restarts | Untried | It now [turns to another](../bugs/damaged_follower_stops_backups.md) when one fails |
| Operator | A traded quote of 0.4.0 was not listed after the upgrade | Untried | |
| Operator | A restore leaves given-up parts in cold storage | Untried | |
| Operator | `cluster restart` does not wait for a new index | Fixed | [restart_outruns_index](../bugs/restart_outruns_index.md) |
| Field | CCXT refuses or ignores some values of `slippage` | Untried | Zero was [mended by reading](../bugs/slippage_makes_unsignable_total.md) |
| Field | `mandate --out` overwrites an open mandate's file | Untried | |
| Guards | A leader's entry could undo a rebuild's fence | Untried | |
| Guards | A stranded builder wins after a reorganization | Untried | The plain case is [fixed](../bugs/stranded_builder_posts_again.md) |
| Guards | With the marks full, a cancel of one market leaves orders open | Fixed | [stranger_fills_marks](../bugs/stranger_fills_marks.md) |
| Load | Another folder's repeat of a stop was refused as `self_trade` | Untried | |
| Orders | Orders were `open` around a failover, and then ended | Untried | A [related case](../bugs/open_order_dies_in_line.md) is fixed |
| Orders | A replacement was `done` and already cancelled | Untried | |
| Orders | A triggered stop keeps the place of its opening | Open | [Fixed](../bugs/triggered_stop_becomes_maker.md) from format level 2. "A new leader loads an image" |
| Orders | Barred ids fill the room for marks | Fixed | [stranger_fills_marks](../bugs/stranger_fills_marks.md) |
| Orders | A jump of the log's clock ends guards and quotes early | Untried | |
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
| Wallet | A second device's `available` is one fill too low | Untried | |
| Wallet | `balance` lists invoices as open after a freeze | Fixed | [frozen_chain_lists_invoices](../bugs/frozen_chain_lists_invoices.md) |
| Wallet | One fill in 65,536 loses its exact time | Untried | |
| Wallet | Two folders pay one invoice with moves | Fixed | [twin_payment_refused](../bugs/twin_payment_refused.md) |
| Operator | The fence does not settle after a restore without the receipt key | Open | [Fixed](../bugs/lost_receipt_key_stops_restore.md) unless the backup has unsettled trades. "A cluster is restored with" |
| Operator | A damaged manifest of a kept backup might let its pieces be deleted | Refuted | `a_kept_backup_whose_manifest_is_damaged_keeps_all_that_it_may_name` |
| Wallet | Another folder pays a refused `pay` or `accept` | Fixed | [refused_pay_paid_by_standby](../bugs/refused_pay_paid_by_standby.md) |
| Wallet | `cancel --hard` stays `unknown` after a freeze | Fixed | [frozen_hard_cancel_unknown](../bugs/frozen_hard_cancel_unknown.md) |
| Clients | A watching daemon lists no quotes | Fixed | [watching_daemon_lists_no_quotes](../bugs/watching_daemon_lists_no_quotes.md) |
| Orders | One trader fills the room for ended rows | Fixed | [one_note_fills_ended_rows](../bugs/one_note_fills_ended_rows.md) |
| Settlement | A starved half of the provers counts in full | Fixed | [starved_half_counts_in_full](../bugs/starved_half_counts_in_full.md) |
| Core | A ledger stays marked as an old copy | Fixed | [ledger_stays_marked_as_old](../bugs/ledger_stays_marked_as_old.md) |
| Soundness | The new mask of a fill is unsound or leaks | Refuted | [A review](../pad-review.md), by reading only |
