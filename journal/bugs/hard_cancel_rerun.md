# A rerun of `cancel --all --hard` said `done` and spent no note

Found by a model that tested the real programs.

**How it showed.** The first run took the orders off the book and met a ledger outage. The second found no open order, and an exchange that had the signatures could still fill them.

**Cause.** It spent the notes of the orders that were open, or that this very run had ended.

**Fix.** It spends every note that an exchange may have seen, and that of every unexpired order, whoever ended it.

**Tests.** `tests/repro/hard_cancel_rerun.py`. It also checks for a move, as a restored exchange now ends its orders by itself.

**Cost.** It can cost fees though no order is open.
