# A cancel went to another exchange at a reused address

Found by a model, testing the released code on real processes.

**How it showed.** A member moved, a new exchange took its address, and a wallet with the old list called `cancel --all` done. Its order then filled.

**Cause.** The first URL decided which exchange was meant, and a shared address counted as the same exchange though the ids differed.

**Fix.** An order's exchange is known by its id, and a wallet signs in there or says that it cannot. Where no id is known, the exchange that has most of the given URLs is meant, and a tie is an error.

A model later found that the new exchange still won while the first had no leader. Now any member that greets for another exchange within a second makes that an error too.

**Tests.** `tests/repro/exchange_address_reused.py` and `reused_address_without_leader.py`.

**Cost.** A list that is mostly out of date can add a second to a sign-in.

**Left.** `cluster.toml` holds no ids. So a device that has never seen the order, and whose addresses all lead to the new exchange or to nothing, cannot tell.
`tests/repro/reused_address_while_down.py` is expected to fail.

**What would not do.** Refusing an exchange that has too few of the addresses. To the device, that looks just like its own exchange after its members have moved, which it must follow. With one member, there is nothing to count.

**Since the order table.** A cancel goes to the log, and needs no exchange. So `reused_address_without_leader.py` lost its trigger and was deleted. `tests/repro/reused_address_while_down.py` checks the promise. `tests/repro/reused_address_while_down.py` asks that the cancel is done and holds, and is no longer expected to fail.
