# A second restart makes sequencers forget a restore

A model found it on real processes, as a gap in [an earlier fix](resume_ignores_memos.md).

**How it showed.** Restored sequencers elected a leader while the ledger was down, and restarted before their fence. A cancelled order then traded.

**Cause, traced by reading.** The election gives the log a later term than the memo's last applied entry, so the log no longer seems to lack that entry.

**Fix.** A member that notices the loss marks its data directory before it votes. The mark stays until the log has ended the orders and settled a fence, so it outlasts restarts and reboots.
It is on the old copy, so sequencers that go on to start on their latest data keep their orders. Three other ways to forget the loss were found by reading, and are closed too.

- Only the leader's own memo counted. From format level 2, each answer to a survey carries the member's last applied entry and its mark, so one memo tells every member.
- A follower that knew of the loss still vouched for the log as soon as it heard the ledger. It now doubts until the leader has dealt with it.
- A leader could log a later block before it had logged the break, and then took the loss for handled. It now logs no block until it has proposed the end of the orders.

**What failed.** At first a member passed on only the mark that it had found at its start. A rebooted member that joined after the first election then heard of no loss.

**Cost.** A member that was marked and then stayed down can end the orders once more, if it returns during a stop of the whole group.

**What remains.** Nothing is noticed if every machine that applied a lost entry has rebooted or is down.

**Tests.** `tests/repro/second_restart_forgets_restore.py` and `rebooted_leader_misses_restore.py`. The first could pass by chance, probably when the backup was a term behind, so it now holds several elections.
In Rust, they are `one_memo_shows_a_loss_to_all_and_they_know_of_it_until_it_is_dealt_with`, `a_follower_does_not_vouch_for_a_log_that_it_knows_to_have_gone_back` and `a_noticed_loss_ends_every_row_however_late_the_leader_learns_of_the_break`.
