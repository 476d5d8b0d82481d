# The bond pays a fixed sum for a false receipt

**Found by.** A model, by reading. The stolen key's share was seen on real processes.

**Why it cannot pay the harm.** The ledger would have to know it. A trade's amounts are hidden, tokens have no price there, and the worst harm is what a trader gave outside the rollup.
A sum that the receipt states would be the operator's own choice, and it could pay the whole bond to itself.

**Why the operator can use it up first.** Notes have no names, so a false receipt to itself looks like one to a stranger. Burning half of each penalty makes that cost the operator, and any finite bond can be reached in this way.

**What was done.** One key answers for a quarter of the bond, and [all replaced keys for one more](old_keys_drain.md). Once a key's share is gone, [wallets stop taking its receipts](known-11-uncovered-receipts.md).
So a receipt is either covered when a wallet takes it, or refused. The README says to wait for finality before giving more than the cover.

**Tests.** The tests of rules C3, D9 and D10 in `crates/chain/tests/rules`. `a_false_receipt_pays_its_owner_what_it_promised` is expected to fail.
