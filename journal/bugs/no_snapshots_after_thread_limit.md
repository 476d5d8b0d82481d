# A replica that once could not start a thread never took a snapshot again

Found by a model, testing the released code on real processes.

**How it showed.** After five seconds at its limit of tasks, a replica stayed ready while its log grew without bound.

**Cause.** When a thread could not start, `veil_host::thread` dropped that thread's runtime inside a task, which panics. Raft then waited for that task's snapshot for ever.

**Fix.** The runtime is shut down without a wait, so the caller gets the error and the replica stops. Any other panic in a task ends the process too.

**Tests.** `tests/repro/no_snapshots_after_thread_limit.py`.

**Cost.** The replica must be started again, as its service manager does.
