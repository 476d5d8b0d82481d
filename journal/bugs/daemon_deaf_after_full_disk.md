# A failed write to standard error left a daemon deaf to fills

Found by two models, testing the released code on real processes.

**How it showed.** After a few seconds of full disk, or once the reader of its standard error had gone, a daemon went on answering but recorded no more fills. A command with a full standard error paid, printed no result and exited 101.

**Cause.** `eprintln!` panics when its write fails. That ended the task that follows the wallet, and nobody waited for that task.

**Fix.** Notices go through the queue in `crates/cli/src/stderr.rs`, which ignores a failed write. And a panic in any task now ends the process with status 101 (`crates/cli/src/panics.rs`), so nothing runs on half dead.

**Tests.** `tests/repro/daemon_deaf_after_full_disk.py`, `writing_goes_on_after_a_failure` and `a_task_that_nobody_waits_for_ends_the_process_and_says_why`.

**Cost.** A bug that panics in one request now stops the node, where it used to end only that request.

**Not taken.** Ending the process at every panic would let a malformed proof stop every ledger replica, as the verifier's library may panic on one. So a panic in a verifier, or on a Rayon thread, still goes to whoever waits for the result.
