# Only the exchange that had seen lost blocks stopped

A model found it by reading, and another showed it on real processes.

**How it showed.** The ledger, the sequencer and the gateway went back together. The exchange objected, and the gateway took trades on the second history.

**Cause.** Only gateways were given [signed blocks](one_gateway_proves_lost_blocks.md), and the sequencers take no exchange's word.

**Fix.** Each member of an exchange keeps a call open to every sequencer, in which it shows the last block that a leader signed for it. The leader answers with the next one. The sequencers judge it as they judge a gateway's.
It is a new call and no new message, so sequencers and exchanges of 0.5.0 can run beside it.

**Cost.** One call and one signature for each block and member. A member that has a block which the operator gave up now stops all trading until it is restarted. The status names it.

**What remains.** An exchange writes nothing to its disk, so a restart makes it forget. Trades are taken until it has called and the ledger has answered.

**Test.** `tests/repro/exchange_proves_lost_blocks.py`.
