# An interrupted offer that another folder had finished was made a second time

A model found it on real processes.

**How it showed.** A folder was killed after its offer's move, and a standby finished the request. The first made an unrelated offer, and then ran the request again. Both files were taken, so 2 ETH were sold for 1.

**Cause.** The first folder took the move's note for an unused one of its own, and put the unrelated offer on it. Its rerun then made another note.

**Fix.** A note that was split off under a request id counts as one on which another folder may have signed. A rerun signs on that note for as long as it is unspent.

**Test.** `tests/repro/interrupted_offer_taken_twice.py`.

**Cost.** Another offer can no longer reuse that note, and pays for a move of its own.
