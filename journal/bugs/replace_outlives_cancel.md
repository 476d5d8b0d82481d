# A `replace` under way put a cancelled order back

Found by a model that tried to break other fixes on real processes.

**How it showed.** `cancel ID` was done while a `replace` spent the old note, and the replacement then rested.

**Cause.** After that move, nothing tied the new order to the old one.

**Fix.** The replacement names the old order even after that move. If the exchange says that the old one has ended, the wallet asks how, and refuses if it was cancelled.

**Tests.** `tests/repro/replace_outlives_cancel.py`.

**Cost.** A second placement, if the exchange has seen the move first.

**Tried.** Asking after the move, and then placing a plain order, left a gap that the script hit at its twentieth try.

**Left.** The rerun of a `replace` that was interrupted after its move cannot tell a cancel by id from its own, and places the order. And a cancel that comes once the exchange has seen the move ends nothing, and says that the note was spent.
