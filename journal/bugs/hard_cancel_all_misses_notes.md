# `cancel --all --hard` on another device left an order's note

A model found it by reading. A script showed it.

**How it showed.** A phone that knew only one exchange said `done`, and an order on another then filled.

**Cause.** It spent only the notes that are marked for orders. An order can also stand on an ended offer's note, or on one that its wallet was too poor to mark.

**Fix.** It also spends the notes of other devices' offers, and those that could not pay for a move. If the whole wallet has less FEE than the longest order could need, about 0.82, it spends every note but those of its own offers.
The hard cancel of one order whose note is not proven suspects the same notes.

Another model broke that twice. It undid a forced exit, so a note that is leaving is now spent only if it was shown. And a wallet that could not pay for every note spent none, so it now spends the known ones before it refuses.

**Test.** `tests/repro/hard_cancel_all_misses_notes.py` and `poor_hard_cancel.py`.

**Cost.** One more fee for every two of those notes, and the cancel is refused if the wallet cannot pay that, even if it never had an order. Under 0.82 FEE each repeat pays again. It ends other devices' offers, with a warning.

**Open.** An unmarked note is still missed if the wallet has more FEE by now, or if the order sells that FEE. Only `revoke --all` ends such an order from another device. `tests/repro/hard_cancel_misses_unmarked_note.py` is expected to fail.

**Tried.** Spending every note, always. Each later order then needed a note of its own, so the 14th cancel in a row took eight moves where it had taken one.
Refusing to sign on such notes would shut poor wallets out, and leave the orders of earlier releases.

**Since the order table.** A cancel goes to the log, and needs no exchange. `tests/repro/hard_cancel_misses_unmarked_note.py` is no longer expected to fail.
