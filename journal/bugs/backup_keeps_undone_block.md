# A restore pays a transfer that the ledger had refused

**Found by.** A model that did not write the code.

**How it showed.** The backup had the transfer in a block that was not final. A reorganization undid that block, and the restore brought it back.

**Cause.** The floor under nonces makes the restored head final.

**No fix yet.** Two were weighed on paper. A backup could wait until its head is final, but a stalled ledger could then not be backed up, and each backup would be three blocks older. A restore could drop the blocks that are not final, but the log has no command for that, and a replica cannot tell a restore from a power cut, after which those blocks must stay.

**Cost.** None.

**Tests.** `backup_keeps_undone_block.py` is expected to fail.
