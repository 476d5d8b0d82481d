# An old charter ended an exchange's orders as `fee_raised`

A model found it on real processes, in two ways. After the fee had fallen, a member that had lost the ledger took the lead, or the ledger started on a backup by mistake.

**Cause.** A leader took the fee and the tokens from its own latest charter, however old, and the engine took the earlier fee for a rise.

**Fix.** The log records the charter's revision, and a leader ignores any earlier charter.

**Test.** `tests/repro/ledger_backup_ends_orders.py`, in which a new leader has only the log's revision to go by. No script plays the first way, as such a member now avoids the lead.

**Cost.** If a ledger loses final decrees for good, an exchange keeps its fee and tokens until the charter's revision has caught up.
