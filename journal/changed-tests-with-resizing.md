# Did resizing, backups and the faster order path weaken the tests?

Three changed tests are weaker than before, and a fourth was repaired. The others are as strict or stricter.

## What was checked

A model that wrote none of the changes read the diff from commit 9860f79a to 0e7fb480, and then on to d5e76696. It read each existing test, script and harness that was changed or deleted, with the unit tests inside source files, `.ci` and `.config/nextest.toml`.
It ran none of them, so each verdict comes from reading. It did not review new tests, except where one succeeds an old one.

## Weaker

| Test | What was lost |
|---|---|
| The order simulation's check that nothing trades after its cancel | It excuses an order whose rows a restore lost before any fill. The excuse holds even if the cancel came after the last restore, when its bar still stands. |
| `a_daemon_follows_an_exchange_whose_members_all_move_even_if_it_sleeps_through_it` | The woken daemon's first answer had to show no cancelled price. The test now waits for a new price, and accepts anything until then. Its new neighbour refuses an old price only when all members are stopped. |
| `seats_used_again`, which is new since 9860f79a | A withdrawal had to succeed at once after each change. It is now tried for two minutes, whatever the failure. Only a refusal that passes, as for a slow prover, needs that. |

## Repaired

The fault harness's orders expire after 12 blocks again, which is harder. But one that expired before it opened then passed, even with no fault under way.
The harness now fails such a run, and a planted defect tests that check.

## As strict or stricter

| Test | Change | Verdict |
|---|---|---|
| `cut_off_builder_overtakes`, `backup_behind_builder`, `young_backup_lacks_receipt`, `slow_gateway_misses_backup`, `restarted_gateway_misses_backup`, and two tests in `truth.rs` | They erase the replicas' memos, as a reboot does | As strict. Memos would otherwise do the work of the part under test, and `memos_show_backup` covers a kill with no reboot |
| `majority_stops_at_a_restart` | Three sequencers stop in order, and are not killed | Stricter. Its later steps still kill them |
| `a_cut_off_builder_that_is_newer_than_a_backup_breaks_no_later_receipt` | An expected failure became a test that the log bars the builder | Stricter. A test in the builder's `mandate.rs` covers the time while it is cut off |
| `a_follower_waits_for_room_when_its_disk_is_full`, and three entries of `open.toml` | Failures are no longer expected | Stricter |
| `taken_offer_dated_early` | Three folders must show the time of the taking | Stricter |
| `offers_end_cleanly_and_two_devices_share_one_phrase` | It does not wait for the offer's last block | Stricter |
| `a_start_cancels_the_quotes_of_a_crash_at_once_even_those_that_it_never_saved` | The unsaved quote comes from a folder that goes back to a copy | As strict |
| The model of resuming, and the group's tests of it | Witnesses are sets, and there are more cases | Stricter |
| The simulator's check that no node exits | A removed replica may exit with that one error | As strict |
| The check that alerts name real metrics | It excuses `veil_backup_age_seconds` | As strict, as a test of backups reads that metric |
| The test of a folder's own quotes | It checks tags in place of ids | As strict, as the mark has moved there |
| `.ci/lints` | The Python example is checked together with the client | As strict. The two exceptions to mypy's rules concern only CCXT |
| `cut_off_builder_overtakes`, a second time | Its steps moved to `overtaking.py`, and the builder reaches the sequencers for six blocks before the later batch is proven | Stricter |
| `a_retired_node_is_shut_out_for_good_and_only_the_governor_hands_out_keys` | It expects a refusal only for the last ledger replica | As strict, as groups can now shrink |
| The fixture of beddc04 | Its market must keep its tick again | Stricter |
| The tests of following moves, of key files of 0.2.0, and of the cluster's page | They moved | The same assertions |

The remaining edits add cases, or follow a new name or argument.

## Afterwards

The check of a cancelled order is now excused only by a restore that follows the cancel, and the woken daemon must again never show the old price. The reviewing model asked for both, and has not read them.

A second model read those changes, and found both requests only partly met. The excuse counts from an order's first cancel, since a later one can be answered from the folder's history with no new bar.
The woken daemon may still show the price 100 for a moment, as prices follow a cancel with a delay. That model also noted that `restored_maker_misses_fills` passes on a machine too slow to reach its fault.

Two more tests each failed in one full run of three, and were changed with their assertions as they were. No other model has checked that.

- `setting_taken_for_old_quote` read the taker's book only to word a message, and got a true 503 as that daemon had not dialled again yet. The message now leaves the price out.
- `quotes_go_when_the_bot_hangs_the_daemon_hangs_or_the_exchange_is_lost` found a quote open after its feed had said that the exchange was lost. The likely cause is that this news was of the
  daemon's own pause, and not of the kill. The test now takes it from a feed that has first seen the exchange up. If it fails again, the daemon is at fault.
