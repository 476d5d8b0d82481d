# An exchange's leader that had lost the ledger kept the lead, and refused every order after a change of fee

A model found it on real processes.

**Cause.** An exchange's members watched only their link to a gateway, though the fee, the tokens and a freeze come from the ledger.

**Fix.** They watch the ledger as sequencers do, and a leader that lacks it hands over.

**Test.** `tests/repro/exchange_leader_without_ledger.py`.

**Cost.** Each member polls the ledger's status. The ledger ranks above a gateway, so a member that lacks only a gateway is preferred to one that lacks only the ledger.

**Since the order table.** An exchange learns the fee from the log. `tests/repro/exchange_leader_without_ledger.py` asks for a trade at the new fee, and no change of leader.
