# Free calls could run every ledger replica out of memory

**Found by.** A model, by reading. Another filled 450 MiB of a real replica with faucet accounts in under a minute.

**Cause.** Accounts, refusals and revoked keys are free and stay in memory, and nothing watched how much was left. Every replica holds the same state, so all would be killed together, and again at each start.

**Fix.** A replica that holds more memory than its machine has left gives each address 4 KiB of transactions a second. With a quarter of that left, it refuses all but the operator's nodes. This is decided before the log, so no block or format changes.

**Tests.** `tests/repro/free_calls_exhaust_ledger_memory.py`, which shows the replica a false figure for the available memory, and one in `crates/ledger/src/rationing.rs`. No machine was really filled.

**Cost.** At the last step, deposits are refused until the operator adds memory. At first [exits and decrees](full_ledger_refuses_operator.md) were too.

**What remains.** The state [still grows](refusals_fill_ledger_memory.md) until then, and one client can take half of the memory quickly.
