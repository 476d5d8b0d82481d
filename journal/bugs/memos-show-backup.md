# Sequencers that all went back to a backup ignored their memos

Found by a model that reviewed [resuming](../resuming.md).

**Cause.** A memo that did not fit its disk was only dropped. Every member then took its old disk for one that had lost power, and the group went on from the newest of them.
If no batch or gateway showed the loss, a note could get a second receipt.

**Fix.** Before a sequencer gives a receipt, it notes that receipt's place in its memo. The others hear of it within two seconds, and in every survey. It stays when the rest of the memo is dropped.
A log that has not reached it is treated like one that lacks a gateway's receipt: trades are refused until the latest data is back, or the operator runs `rebuild` or `trust-disk`. A start on an empty disk forgets it.

**Test.** `tests/repro/memos_show_backup.py`.

**Weighed and dropped.** Counting every disk that is behind its memo as lost is simpler. But an idle log grows too, so every restore would need `trust-disk`, even one that loses no receipt, and a lone member could not start at all.
Beginning a fence unasked would give up receipts whose disks may still turn up.

**What remains.** After a reboot of every machine nothing is left to tell, as [the limits](../../docs/limits.md#receipts) say.
