# One flipped bit turned revocation off

**Found by.** A model that did not write the code.

**How it showed.** A bit flipped in the revision in a sequencer's `trust` file. A gateway was removed with no warning, and went on getting receipts.

**Cause.** The file had no checksum, and a node ignores any revision that is not above its own.

**Fix.** Version 2 ends with a hash. A running node writes a damaged or missing file again at the next block. A starting one stops and names it, because it could not know whom to refuse. A file of version 1 is replaced at the ledger's first answer, whatever its revision.

**Tests.** The tests in `crates/rpc/src/trust.rs`, and `trust_file_unchecked.py`.

**Cost.** One small read for each block.
