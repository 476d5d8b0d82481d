# A ledger that was out of memory refused exits and the operator's commands too

**Found by.** A model, on real processes, while it tested [the limit on memory](free_calls_exhaust_ledger_memory.md), which caused it.

**How it showed.** Once the ledger refused all clients, `operator rotate-key`, `operator bond` and `cluster remove` failed too.

**Cause.** The ledger exempted only the nodes' and the admin's certificates. These commands and every exit come from a fresh account, with no certificate.

**Fix.** A list of calls that its sender's ration does not cover is tried on the head, if it holds only remedies, decrees or additions to the bond, and a faucet call for their gas.
If it would take effect, it draws on a ration that all clients share. Decrees, remedies that need a real note or receipt, and calls that anyone can make each have their own.
So the state's growth has a bound that no number of addresses raises, and a stranger can use up only the third.

**Rejected.** Presenting the admin's certificate would not help exits. It would also make a key's replacement depend on that certificate being valid.

**Tests.** `tests/repro/full_ledger_refuses_operator.py`, `only_calls_that_would_work_and_cannot_wait_are_errands` and one in `crates/ledger/src/rationing.rs`.

**Cost.** A replica that is short of memory checks such a list's signatures twice.

**What remains.** A stranger can keep `operator bond` waiting, and a round of an exit that only revokes keys. A call that would be refused is told that memory is short, and not why it would fail.
