# A signature for 25 USDC settled as 198,025

A model found this on real processes. The operator went back to a backup, filled a step of the payer's order again with 100 ETH in the place of 1, and sent her signed payment against a larger invoice. The audit passed.
In a test with real proofs, an order for one lot sold 1,000 in the same way.

**Cause.** A signature covered its note's id and an absolute floor, but not the note's balances. A step has the same id whatever its fill was.

**Fix.** Under [the sixth rules](../sixth-rules.md), wallets and desks sign the note's commitment in every payment, offer, withdrawal, move and order. New chains have those rules, and `veil operator upgrade` starts them on others.
On a chain with only the fifth, `pay` and `accept` first split off the exact amount, unless their funds are final. Orders and offers on such a chain can still exceed their size at their own price.

**Tests.** `payment_drains_note.py` and `an_order_keeps_to_its_size_if_the_fill_before_it_settles_with_other_amounts` are the two finds. The tests that start with `l16_` forge each kind of leg, compare native execution with the circuit,
and reproduce the Python vectors. `an_order_keeps_to_its_size_on_a_chain_that_lacks_the_sixth_rules` is expected to fail.
The script also passed once with new wallets on nodes of 0.5.0. In another run, an order, an offer and an invoice of 0.5.0 filled after a rolling upgrade to the sixth rules, and the audit passed.

**Cost.** A leg has 36 more private bytes, and the leg table one more column. Wallets of 0.5.0 cannot read a chain with the new rules. The split costs one flat fee.

**What failed.** `veil operator upgrade` at first raised the format level as `raise-formats` does, which waits for every node. It then failed on two old clusters whose prover has no way to the ledger. It now waits only for the gateways and exchanges that are up.
