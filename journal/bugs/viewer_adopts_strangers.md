# A view key adopted strangers' accounts

Two models found it independently.

**How it showed.** A watching folder counted the balances and rows of some strangers whose withdrawals shared a batch with the owner's.

**Cause.** A view key knows a fresh account by three bits of the decrypted leg. That test ran on every withdrawal in the batch, and a stranger's leg decrypts to noise.

**Fix.** Only legs that the scan has followed as the owner's can make an account. A watching folder also drops, once, each account for which its history has no withdrawal.

**Tests.** `tests/repro/viewer_adopts_strangers.py` and `viewer_counts_strangers.py`. `viewer_keeps_strangers.py` mends a folder of release 0.5.0.

**Cost.** A watching folder reads its whole history once.
