# A lying gateway could show funds that were spent

A model that reviewed the code showed it: a wallet with 20 USDC showed 150.

**Cause.** A wallet that catches up through the operator takes proofs of absence under a root that is not final yet. Anyone on the way could make that root up.

**Fix.** The sequencer signs the root with the receipt key. A wallet searches the ledger if that signature is missing or wrong.

**Tests.** `a_gateway_can_invent_nothing_and_a_spend_that_it_hides_comes_to_light` has a liar without the key, whose victim now sees the truth at once.

**Cost.** A signature for each answer, and a field in `Leaves`.

**Open.** The holder of the receipt key can still do it, for up to 100 blocks and with `up_to_date` false. Ruling that out means that each `balance` on a busy chain waits a minute
or two for the root to be final, as `restore` does. A gateway can still hide actions that are not final.

No quick answer can do better. Only the operator knows a root that is not final, and a private search of the ledger reads what the operator was asked to spare the wallet.
So the answer says that it is unconfirmed, and decides no restore and no exit. `not_even_the_receipt_key_can_show_funds_that_are_spent` is expected to fail.
