# Losing every builder's disk on a long chain can make receipts late

**Found by.** A model. One wiped builder took 259 to 270 s to start, and the lateness was reasoned.

**Cause.** A builder with no trees reads the whole chain, at about 200 s for each 100 million trades. The deadline's slack is three minutes.

**Open.** Trades are refused meanwhile, so only receipts that were already given are late, and none is lost. The status says what each builder waits for.

No design meets the deadline on a chain of any length. A proof needs paths in the tree of all nullifiers, and only builders keep its inner nodes. With those gone, someone must hash every leaf again.

| Option | Why not |
|---|---|
| Take the nullifiers from a sequencer | Deriving the tree alone took 39 s in the run of 27 million trades on an aged chain, and takes over an hour after a busy month. The notes would still come from the ledger |
| Post the proofs that the provers hold, without trees | The open batch and those not yet proven are still late, and they are most of the receipts in flight |
| Keep the tree on other nodes too | That is one more builder, and one that keeps its disk avoids the bug already |

**Tests.** In `veil-settlement`'s model, `no_receipt_is_late_when_every_builder_loses_its_disk_after_90_million_trades` passes, and its twin for 300 million is expected to fail.
