# A removed gateway stayed connected after a failed rotation

**Found by.** A model that did not write the code.

**How it showed.** `rotate-key authority` failed on one node. Another gateway was then removed, and still got receipts 20 s later.

**Cause.** The failed run gave it a second certificate and left the first valid. `remove` revoked only the folder's.

**Fix.** A rotation records each fingerprint in `keys/certificates` before the node can have it, until its decree is final. `remove` revokes them all. After an unfinished rotation that left no record, it refuses and says to finish that.

**Tests.** `removed_gateway_stays.py`.

**Cost.** One decree for each certificate.
