# A leader whose text log blocked was never replaced

Found by three models, each testing the released code on real processes.

**How it showed.** With a leader's disk frozen, or its standard error a full pipe, no other member took over in any group. Trades were refused and receipts settled late.

**Cause.** A log line was a blocking write on whichever thread made it. The leader logged that it was handing over before it did so, and its heartbeats went on from another task.

**Fix.** One thread does all writing to standard error (`crates/cli/src/stderr.rs`). Logs and notices go through its queue of 4 MiB, and a line that finds no room is dropped and counted. A lint forbids `eprintln!` in the program.

**Tests.** `tests/repro/frozen_disk_keeps_leader.py`, and `an_unread_pipe_holds_nobody_up_and_loses_only_whole_lines_past_the_limit`.

**Cost.** A process that is killed loses the lines that were still queued. One that ends waits up to 2 s for them.

**Not taken.** `tracing-appender` has such a queue, but it reports its own failures with `println!` and `eprintln!`, and cannot be flushed before a command prints its result.
