# `cancel --hard` was done with the exchange down, and the order then filled

A model found it by reading. A script showed it.

**How it showed.** Another device had put the order back after a refused `replace`. The folder that first signed it cancelled it, spent nothing and said `done`.

**Cause.** That folder took an order for dead once the notes of its own links were gone. But a device that spends such a note can sign more links.

**Fix.** Its own links count as the only ones unless the order has ended for its note and this folder did not spend that, or the exchange names another note. Then a hard cancel treats the order [as another device's](hard_cancel_trusts_note.md).
A cancel of an order that has ended only for its note fails while its exchange is silent, and names `revoke --all`.

**Tests.** `tests/repro/hard_cancel_misses_other_chain.py`. `own_hard_cancel_refused.py` shows what a first try broke: it doubted every order whose note was gone, so the signer's own hard cancel was refused.

**Cost.** If another device has spent an open order's note, a hard cancel of that order can cost several moves, or be refused.

**Left.** An exchange that hides such links, and names the first note, is believed.

**What failed.** Another model showed that the folder's own put-back left the order marked as dead, so a later one by another device was missed again. A renewal now clears that mark. `hard_cancel_after_two_put_backs.py` shows it.

**Since the order table.** A cancel goes to the log, and needs no exchange. So `hard_cancel_after_two_put_backs.py` lost its trigger and was deleted. `tests/repro/hard_cancel_misses_other_chain.py` checks the promise. `tests/repro/hard_cancel_misses_other_chain.py` has two devices sign the order anew by spending its proceeds, and the cancel must be done.
