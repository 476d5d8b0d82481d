# A stranger's 64 bytes kept an upgraded ledger or exchange from starting

**Found by.** A model that did not write the code.

**How it showed.** Under 0.3.0, a refused call or an unchecked link of an order had a signature that ended in `schnorr1`. After the upgrade every replica stopped with "the ledger command is malformed".

**Cause.** Signatures say their kind in their own bytes. That is safe for checked ones, but logs, pools and books also hold unchecked ones.

**Fix.** Formats from before Schnorr keys are decoded inside `before_schnorr`, where every signature is 64 bytes.

**Tests.** `each_releases_log_of_odd_claims_gives_the_blocks_that_it_gave` in the ledger, the exchange's `tests/legacy.rs`, and `marked_signature.py`, which needs the program of 0.3.0.

**Cost.** None.

**Since the order table.** An exchange's old data is never read. `tests/repro/marked_signature.py` has lost its mode `exchange`, and places the order again.
