# Only the gateways that had seen lost blocks stopped

A model found it by reading, and another showed it on real processes.

**How it showed.** The ledger and the sequencer went back together, and lost a final deposit but no receipt. One gateway objected, and another traded on the second history.

**Cause.** Blocks are not signed, and [the sequencers take no gateway's word](gateway_misses_lost_blocks.md), or one stolen gateway could stop all trading.

**Fix.** The leader signs each final block's height and hash for the gateways. A gateway keeps the latest in its data directory, and shows it whenever it calls a sequencer.
While the ledger says that it lacks a block that a connected gateway has shown, the sequencers decide nothing.

**Cost.** One signature and one small file for each block and gateway. A gateway that still has a block which the operator gave up now stops all trading, until it is emptied, stopped or removed. The status names it.

**What remains.** Trades are taken until that gateway has called and the ledger has answered. An exchange [can now prove it too](exchange_proves_lost_blocks.md).

**Test.** `tests/repro/one_gateway_proves_lost_blocks.py`.
