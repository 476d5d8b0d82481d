# A busy wallet's memory had no bound

**Found by.** A model, under load. `history` took 1.4 GB for 1.1 million rows.

**Cause.** `history` gathered every row before it printed one. Any search of the history also kept every row that it passed. So the rerun of a year-old request id, or the fill of an old order, loaded all that had happened since.

**Fix.** `history` prints a file of 4,096 rows at a time. A search holds one file, and keeps only the rows that it wants.

**Tests.** `old_entries_leave_memory_and_come_back_in_order` checks what a search keeps. `tests/repro/wallet_state_grows.py` measures the state file, which every command holds in memory, and is expected to fail.

**Open.** A wallet keeps each withdrawal's fresh account, and each payment of another device, as it must know them for ever. `history` also holds the statement of the ledger accounts, and the library's `Wallet::history` returns every row.
Moving the first two into files would make each command read them, as a payment can reach any fresh account at any time.
