# A dishonest operator or exchange can fill an order that was cancelled or has just expired

**Found by.** A model, by reading. It follows from the design.

**Why a free cancel cannot bind.** The ledger accepts a fill if it is signed and its note is unspent. A cancel that posts nothing leaves both true, and the ledger cannot tell that history from one with no cancel.
A cancel that binds must change the ledger, which is what `cancel --hard` and `revoke` do, for one fee.

**Why expiry has slack.** A receipt has 50 blocks to settle, and nothing on the ledger shows when it was given. A fill that is made just after the expiry looks like one that was made just before and proven slowly.
Refusing both would break honest receipts. Past the 50 blocks, each one costs the operator bond. The ledger has no time of day that a proof could use, so the same holds for an offer's clock.

**What holds.** No fill passes the signed price, size or fee. The wallet does not forget an offer or order while it could be filled, and `exit` revokes every key that one could lead to.
On a chain of 0.2.0, heights from before its upgrade end with the first later batch, and an idle chain now [settles one](known-3-idle-fork.md).

**Tests.** The tests of rules L5 to L9 and C4. `an_operator_that_fills_an_order_after_its_expiry_is_refused_or_pays` is expected to fail, and so is `tests/repro/exchange_ignores_cancel.py`.

**Since the order table.** A cancel goes to the log, and needs no exchange. `tests/repro/exchange_ignores_cancel.py` has a false exchange send the sequencers a match of the cancelled order, and is no longer expected to fail.
