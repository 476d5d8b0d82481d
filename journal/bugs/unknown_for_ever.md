# A settled withdrawal stayed unknown once the operator was gone

A model that did not write the code found it.

**How it showed.** A withdrawal lost its answer and settled. With the operator dead, every rerun said `unknown`.

**Cause.** Only a receipt could decide for a payment.

**Fix.** The scan notes when a payment's own commitment settles. Without the operator, that concludes the command, with no receipt.

**Tests.** `tests/repro/unknown_for_ever.py`.

**Cost.** `accept` may print `receipt: null`. A payment that an earlier release has already scanned past stays unknown.

**Tried and left.** Matching the history entry by its terms. Another device may have made an equal payment from the same note.
