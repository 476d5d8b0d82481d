# An order that is placed while the ledger stands still trades after its `expires_at`

A language model found this. Script: `stalled_ledger_misdates_expiry.py`.

**It takes** one ordinary fault: the ledger makes no block for a while, and an order is placed then or just afterwards.
It first showed in a recorded run, after a stall of 6 s: three daemons gave times that were 2 to 3 s early, and two orders filled after them.

```
FAIL: an order for 25 s was said to expire -8 s from its placing, and traded 11 s after its `expires_at`
```

**Cause.** `ends_at` (`crates/wallet-api/src/times.rs:18`) shows the earlier of the deadline and the signed height's time. `Rollup::expires_at` (`crates/wallet/src/rollup.rs:248`) dates that height
from the last block's time "if blocks keep their pace", so it is early by the whole stall.

**Elsewhere (by reading).** `balance` dates offers by the height alone (`balance.rs:168`), and invoices by it too (`:179`).

**Fix worth trying.** Show an order's deadline whenever it has one. For a height, count the missing blocks from now, and never from a block that is overdue.

**Open.** No fix has been tried.

**Test.** `stalled_ledger_misdates_expiry.py`.
