# A hung disk under the leader's keys stopped all trading

A model that did not write the code found it on real processes. The disk with the leading sequencer's `keys` hung, and a decree followed. It then refused every trade as if the ledger had stalled, and kept the lead.

**Cause.** One loop followed the ledger and wrote the list of revoked certificates. So the node saw no block after the one with the decree.

**Fix.** The two run side by side, in every role.

**Test.** `tests/repro/hung_keys_disk_stops_trading.py`.

**Cost.** Such a node goes on with its old list until the disk is back, as one does whose write fails.
