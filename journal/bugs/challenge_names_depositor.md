# `challenge` tied a note to the account that had deposited

A model found it among the manual's warnings.

**Cause.** A claim of compensation names the note and a payee, and the payee was the wallet's first account. The other side of the trade knows that note.

**Fix.** It pays the exit account, which names no deposit.

**Tests.** The first test of `crates/cli/tests/cluster/false_receipts.rs` checks who is paid.

**Cost.** A wallet's compensations and forced exits share one account, so they can be linked to each other.
