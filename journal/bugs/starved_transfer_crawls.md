# On starved cores, a wiped replica takes very long to get its snapshot

A model saw `a_commit_carries_on_while_each_replica_in_turn_loses_its_disks` fail on a loaded machine. Its wiped replica was not current after 30 s. This is open, and a second fault that the same runs showed is fixed.

**How it repeats.** With seven copies of the test on each core of a busy machine, 28 of 28 failed so. With three, none of about 180 did.

**Cause, from logs and reading.** It is no deadlock. One transfer of a few hundred KB ran for 20 s. The sender halves its chunks whenever a call takes 50 ms more than its quickest, and doubles them only within 12 ms of that.
Uneven waits for a core look like a full link, so the chunks stay near 1 KiB. The leader also loses its lease every few seconds, and each time begins again with its newest snapshot.

**Tried.** The receiver reported how long it took to store each chunk, and the sender left that and its own read out. Then 11 of 18 runs still failed, as most of the wait is for a core. That was not kept.
Forgetting the quickest call would let chunks grow on a link that is really full, which is [what starved the heartbeats before](known-61-simulator-seeds.md). Several chunks on their way at once, under the log's window, is the fix left to try.

**Test.** `chunks_grow_on_a_fast_link_however_uneven_the_wait_for_a_core`, which is expected to fail.

## A stopped replica went on staging a snapshot

Three of those 180 runs failed because the folder of a stopped replica was still being written. Its server outlives it by half a second, and took offers and chunks after the replica had released its directory.
Now it takes none once it stops, and waits for the step that is under way. So a stop can take up to 20 s while a large snapshot is being checked. See `a_member_that_has_stopped_stages_no_snapshot_while_its_server_lingers`.

## Seen again after 0.6.0

The same test failed in 2 of 31 starved runs. A model then ran it with logs, on four cores. With 20 copies at once, none failed. With 44 copies beside four simulators, 32 failed, all at the first answer of the replica that had lost its data. No run gave a wrong answer.

- In 21 runs it was still receiving a snapshot, which is this fault again.
- In 11 it never answered, and in ten of those it had not yet read its own snapshot. By reading, it waited in the [sync of its whole file system](unsynced_restore.md), which compilers were writing to. A second round under `strace` did not confirm that, as no start stalled and no such sync took over 0.3 s.

It failed once more before 0.7.0, beside the README's other tests, while the machine's host took a third to a half of its cores. No log was kept, so this cause is only likely. Fifteen runs right afterwards passed, three at a time.
The ledger's fault tests now get a larger share of the cores than the tests beside them. That does not fix the fault.
