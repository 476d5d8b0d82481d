# A refusal by 0.5.0 ends an offer that another folder has made since

A model found it by reading [an earlier fix](old_refusal_binds_one_folder.md), and a script then showed it on real processes. No release had it.

**How it showed.** One folder of 0.5.0 was refused an offer, and a second then made it under the same request id. After the upgrade, a third folder's repeat spent the offer's note and said `refused`.

**Cause.** The upgraded folder entered its saved refusal in the register without looking for the offer. [A folder that finds both](killed_offer_passes_bar.md) spends the note.

**Fix.** An offer whose note has been made gets no entry.

**Cost.** Saved refusals are entered only once the operator answers, and not by commands that need only the ledger.

**Test.** `tests/repro/old_refusal_voids_offer.py`.
