# A timer, and a cancel with no ledger, skipped an exchange that only the wallet remembered

A model found it by reading.

**How it showed.** `/cancel-after` and `cancel --all` were done, and an order on the other exchange stayed.

**Cause.** Only the wallet's state named that exchange, and neither reads the state.

**Fix.** A small file lists the exchanges on which the directory may have orders, and is saved before an order is sent. The daemon follows them all, and a cancel asks them all. Without the file, a cancel is not done until the wallet has looked.

**Tests.** `tests/repro/unnamed_exchange_skipped.py`.

**Cost.** One more synced file at a directory's first order on an exchange.
