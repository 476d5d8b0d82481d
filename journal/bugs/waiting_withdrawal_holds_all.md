# A waiting withdrawal kept all of a wallet's funds from other commands

A model that tested [the longer wait](known-35-withdrawal-shares-batch.md) found it by reading. `tests/repro/waiting_withdrawal_holds_all.py` shows it.

**Cause.** A withdrawal reserves the notes that are to pay it. If it only waits for an earlier command's move, that can be the wallet's main note, for up to 12 blocks.

**Fix.** It reserves notes only once it has hidden some itself, or if it takes all.

**Cost.** If another command shows the note meanwhile, the withdrawal needs a move and a second wait.
