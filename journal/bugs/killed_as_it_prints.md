# A command that was killed as it printed stayed unfinished for ever

The fault schedule `what_killed_wallet_commands_report_is_what_settles` found it, in about one run of four. A model traced it.

**How it showed.** A `sell` printed `done`, and `balance` listed it under `unfinished` from then on. The next equal command, however much later, would have been taken for its
rerun, and done nothing.

**Cause.** The wallet printed, and then deleted the file that stands for an unreported outcome. The kill came between the two. That gap is wider than it looks, as a write to a
pipe wakes its reader, which can take the writer's core.

**Fix.** One system call does both. `sendfile` stores how far it got through a pointer, before a kill can take effect, and the pointer is into a mapping of that file. A later command
deletes a file that shows a whole printing. The text comes from memory, and is never on disk. Failures that are printed as JSON go the same way.

**Tests.** `tests/repro/killed_as_it_prints.py` has the kernel kill the command from within its own write. `crates/disk/src/tally.rs` tests partial prints and other outputs.

**Cost.** Three lines of `unsafe`, for the mapping. Linux cannot `sendfile` to a file that is open for appending, so there the two steps remain, as they do across a power cut.
The next equal command then says that it is a repeat. `a_text_that_is_appended_to_a_file_is_counted` is expected to fail.

**What would not do.** Deleting first lets a rerun pay twice. A mark before the printing only hides the command from `unfinished`, and the next equal one still does nothing.
A helper process that outlives the kill may print after the caller has given up, whose rerun then pays twice.

Nor is there a safe way for a file that is appended to. Clearing that flag, or opening the file anew, can overwrite another writer's line. Noting the place and checking it later takes another
command's equal line for one's own, and the rerun then pays twice.
