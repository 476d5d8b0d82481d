# `operator upgrade` goes ahead past a running node of 0.5.0

A model found it on real processes, in 0.6.0-dev. It breaks K3, and `docs/governing.md`, which says that the command fails while a node runs that release.

**How it showed.** The only gateway still ran 0.5.0, and the ledger's leader was restarted while the command ran. The command exited 0 with level 2 and the sixth rules, which cannot be undone, and the gateway stopped.

**Cause, traced by reading.** `reach_format_level` in `crates/cli/src/cluster/raise_formats.rs` asks no node for its release, unlike `raise_formats`. It relies on `Releases::ensure_all_know` in `crates/ledger/src/releases.rs`, which is only in the leader's memory. A new leader has heard from nobody for up to 2 s, and `order` retries a rejection for 15 s.

**Fix.** The command first asks every listed node for its release, and refuses if one that answers lacks the level. That costs nothing.

An old node that is not listed, or whose HTTP port does not answer the command, is known only to the leader. So a leader now raises the level only once it has led, and been reached by calls, for 6 s without a break.
That delays the command by up to 6 s after an election or a pause. A node that cannot reach the ledger at all counts as down, and stops when it returns.

**Tests.** `tests/repro/upgrade_passes_old_node.py`, and `a_leader_that_is_new_or_was_paused_listens_before_it_vouches_for_the_nodes`.
