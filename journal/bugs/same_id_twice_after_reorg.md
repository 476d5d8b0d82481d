# Two folders paid one request id after a reorg

A model that tested [the fix for copied folders](known-8-copied-folder.md) found it. `tests/repro/same_id_twice_after_reorg.py` shows it.

**How it showed.** A reorg dropped two payments. A copy of the folder reran the second, with the first one's nonce. The original then sent its own second one again.

**Cause.** A wallet looked for another folder's transaction only before it signed anew, and not before it sent the same bytes again.

**Fix.** It looks then too, follows what it finds, and gives its own nonce to a blank.

**Cost.** One more question to the ledger after a reorg.

[A stranger can send it again too](stranger_resends_dropped_payment.md).
