# `restore --without-keys` failed if a key's file was missing

**Found by.** A model that did not write the code.

**How it showed.** It could not copy `receipt.key` into the new folders.

**Cause.** Only a file that lacked a later key had been thought of.

**Fix.** With that option, a missing operator, receipt or unsealing key gets a file with a new key, so the ledger comes back. The nodes that need the lost key still refuse to start, because that check is what stops a node with another chain's files.

**Cost.** None.

**Tests.** `restore_needs_lost_key_file.py`.
