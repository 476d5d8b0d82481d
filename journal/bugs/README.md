# Bugs

Each bug has a file here, fixed or not, with its cause and its test. One that has a script in [tests/repro](../../tests/repro) has that script's name.
The [known issues](../../docs/known-issues.md) list the open ones.

The 62 that were known at commit beddc04 are named `known-N`, but for these, which share a file:

| N | File |
|---|---|
| 1 | [One restored sequencer undid a rebuild](backup_undoes_rebuild.md) |
| 7 | [A refused action got a receipt after a rebuild](refusal_after_rebuild.md) |
| 13 | [Rows of a history had wrong times](known-12-times-of-rows.md) |
| 25 | [A crowd of queries held up other wallets' catching up and history](known-24-crowds.md) |
| 49 | [One member's wrong clock expired resting orders](orders_expire_on_failover.md) |
| 55 | [Tests that were loosened, failures that were never traced, and what was not run](known-53-weak-tests.md) |
| 56 | [Tests that were loosened, failures that were never traced, and what was not run](known-53-weak-tests.md) |
| 57 | [Tests that were loosened, failures that were never traced, and what was not run](known-53-weak-tests.md) |
| 58 | [Tests that were loosened, failures that were never traced, and what was not run](known-53-weak-tests.md) |
| 59 | [The quick fault schedules failed on a machine that was short of CPU](known-54-starved-fault-schedules.md) |
| 62 | [Rows of a history had wrong times](known-12-times-of-rows.md) |
